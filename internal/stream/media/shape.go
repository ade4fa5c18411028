package media

import "github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"

// usualShapes is table E-1 of H.264, which gives the shape of a pixel for each aspect_ratio_idc.
var usualShapes = [][2]uint32{{1, 1}, {1, 1}, {12, 11}, {10, 11}, {16, 11}, {40, 33}, {24, 11}, {20, 11}, {32, 11}, {80, 33}, {18, 11}, {15, 11}, {64, 33}, {160, 99}, {4, 3}, {3, 2}, {2, 1}}

// pixelShape returns the ratio of a pixel's sides. It is square unless the SPS says otherwise.
func pixelShape(sps h264.SPS) (across, down uint32) {
	switch vui := sps.VUI; {
	case vui == nil || !vui.AspectRatioInfoPresentFlag:
	case int(vui.AspectRatioIdc) < len(usualShapes):
		return usualShapes[vui.AspectRatioIdc][0], usualShapes[vui.AspectRatioIdc][1]
	case vui.SarWidth > 0 && vui.SarHeight > 0:
		return uint32(vui.SarWidth), uint32(vui.SarHeight)
	}
	return 1, 1
}
