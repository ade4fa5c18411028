#!/usr/bin/env bash
# Draws eclipse.h264: 40 seconds of a total eclipse that loop without a seam.
# Needs ffmpeg with libx264, and about 50 minutes of processor time.
set -euo pipefail
cd "$(dirname "$0")"

size=960x540 sun=112 moon=117 # radii in pixels

# What never moves is drawn once, a layer to a colour plane.
# Registers: 0, 1 the place from the centre; 2 the distance in solar radii; 3 the angle.
polar="st(0,X-W/2);st(1,Y-H/2);st(2,hypot(ld(0),ld(1))/$sun);st(3,atan2(ld(1),ld(0))+0.35)"
spot() { echo "$4*exp(-pow(hypot(ld(0)-($1),ld(1)-($2))/$3,2))"; }
flame() { echo "$3*exp(-pow((ld(3)-($1))/$2,2))"; }

# Red: the disc, darker towards the limb, with sunspots.
disc="clip((1-ld(2))*$sun+0.5,0,1)*(0.5+0.5*sqrt(max(0,1-ld(2)*ld(2))))"
disc+="*(1-$(spot 38 -27 4.2 0.75)-$(spot 48 -22 2.4 0.6)-$(spot -52 31 3 0.65))"

# Green: the corona, and a few stars. Register 4 is the angle bent towards the equator, 5 how far
# the streamers reach there, and 6 the fine rays.
corona="st(4,ld(3)+0.16*sin(2*ld(3))*log(max(ld(2),1)))"
corona+=";st(5,0.27+0.42*pow(abs(cos(ld(4))),3)+0.26*pow(abs(cos(ld(4)-0.72)),40)+0.2*pow(abs(cos(ld(4)+0.6)),60)+0.06*sin(3*ld(4)+1))"
corona+=";st(6,1+0.09*sin(13*ld(4)+2*sin(5*ld(4)))+0.07*sin(37*ld(4)+3*sin(8*ld(4)+1))+0.045*sin(83*ld(4)+4*sin(11*ld(4))))"
corona+=";st(7,max(ld(2)-1,0));0.5*exp(-ld(7)/0.13)+0.62*ld(6)*exp(-ld(7)/ld(5))"
corona+="+$(spot -352 148 1.9 1)+$(spot 318 -176 1.4 0.8)+$(spot 401 97 1.1 0.5)+$(spot -260 -205 1.1 0.5)"

# Blue: prominences.
flames="clip((1.035+$(flame -0.62 0.05 0.075)+$(flame -0.5 0.03 0.05)+$(flame 2.2 0.07 0.06)+$(flame -2.3 0.035 0.07)-ld(2))*40,0,1)"

layers="geq=r='$polar;65535*$disc':g='$polar;65535*min(1,($corona))':b='$polar;65535*$flames'"

# Each frame. Registers: 0 the moon's distance along its path, slowed around totality; 1 what the
# moon leaves uncovered; 2 the exposure, which opens for totality; 3 the diamond ring; 4 the sun.
scene="st(0,mod(T+6,40)/20-1);st(0,sgn(ld(0))*(232*pow(abs(ld(0)),4)+8*abs(ld(0))))"
scene+=";st(1,clip(hypot(X-W/2-0.94*ld(0),Y-H/2+0.34*ld(0))-$moon+0.5,0,1))"
scene+=";st(2,pow(clip((20-abs(ld(0)))/15,0,1),2))"
scene+=";st(5,X-W/2+0.94*$sun*sgn(ld(0)));st(6,Y-H/2-0.34*$sun*sgn(ld(0)))"
scene+=";st(3,clip((abs(ld(0))-4.2)/3,0,1)*ld(2)*(2.6/(1+(ld(5)*ld(5)+ld(6)*ld(6))/260)+0.8*exp(-abs(ld(6))/2.2-abs(ld(5))/70)+0.8*exp(-abs(ld(5))/2.2-abs(ld(6))/70)))"
scene+=";st(4,r(X,Y)/65535*(1+5*ld(2)))"
# Arguments: this colour's share of the sun, its limb darkening, the corona, prominences and sky.
paint() {
	echo "$scene;65535*clip(ld(1)*($1*pow(ld(4),$2)+ld(2)*($3*g(X,Y)+($4)*b(X,Y))/65535+$5*ld(2)*(0.6+0.8*Y/H))+$3*ld(3)+0.4*$5*ld(2),0,1)"
}
frames="geq=interpolation=nearest:r='$(paint 1.12 0.55 0.92 0.3 0.012)':g='$(paint 0.8 1.25 0.95 -0.55 0.022)':b='$(paint 0.36 2.6 1 -0.4 0.06)'"

# The player in clip.go relies on: 30 frames a second, an IDR frame every 30, no B-frames, and a
# delimiter before each frame.
ffmpeg -hide_banner -loglevel error -y -f lavfi -i "color=black:s=$size:r=30" -frames:v 1200 \
	-vf "trim=end_frame=1,format=gbrp16,$layers,loop=-1:1,setpts=N/30/TB,$frames,scale=out_color_matrix=bt709,format=yuv420p" \
	-colorspace bt709 -color_primaries bt709 -color_trc bt709 \
	-c:v libx264 -preset veryslow -crf 21 -refs 4 -bf 0 -g 30 -sc_threshold 0 -x264-params aud=1:aq-mode=3 \
	-f h264 eclipse.h264
