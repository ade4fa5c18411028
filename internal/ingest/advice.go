package ingest

// Everything that the operator is told about an encoder. Each advice names the setting and the
// value, for OBS and for ffmpeg.

import (
	"fmt"
	"math"
	"time"

	"umbra/internal/base/health"
)

const (
	codeOffline      = "encoder-offline"
	codeRefused      = "encoder-refused"
	codeWrongKey     = "encoder-wrong-key"
	codeConnection   = "encoder-connection"
	codeBadSound     = "encoder-bad-sound"
	codeSoundClock   = "encoder-sound-clock"
	codeTakeover     = "encoder-takeover"
	codeBitrate      = "encoder-bitrate"
	codeBurst        = "encoder-burst"
	codeKeyframes    = "encoder-keyframes"
	codeNoKeyframe   = "encoder-no-keyframe"
	codeNoVideo      = "encoder-no-video"
	codeFailedOver   = "encoder-failed-over"
	codeFrameRate    = "encoder-frame-rate"
	codeBadFrame     = "encoder-bad-frame"
	codeSlow         = "encoder-slow"
	codeFast         = "encoder-fast"
	codeDrift        = "encoder-drift"
	codeClock        = "encoder-clock"
	codeSoundDropped = "encoder-sound-dropped"
	codeSoundTracks  = "encoder-sound-tracks"
	codeSoundStopped = "encoder-sound-stopped"
	codeSilent       = "encoder-silent"

	eventShownFor = time.Minute
	soundShownFor = 10 * time.Second // raised again by every frame of unusable sound
	heldShownFor  = 10 * time.Second // and by every picture that is held back longer than those before
)

// Refusal is the error of a stream that viewers' players could not show.
type Refusal struct{ Problem, Advice string }

func (r *Refusal) Error() string { return r.Problem + " " + r.Advice }

func (r *Refusal) warning() health.Warning {
	return health.Warning{Code: codeRefused, Severity: health.Critical, Text: r.Problem, Advice: r.Advice}
}

func wrongCodec(name string) *Refusal {
	return &Refusal{
		Problem: "The encoder was refused: its video is " + name + ", and umbra carries H.264.",
		Advice:  "In OBS set Output > Video Encoder to x264 or another H.264 encoder. With ffmpeg use -c:v libx264 -pix_fmt yuv420p.",
	}
}

func notMPEGTS() *Refusal {
	return &Refusal{
		Problem: "The encoder was refused: what it sends is not MPEG-TS with video.",
		Advice:  "With ffmpeg use -c:v libx264 -pix_fmt yuv420p -f mpegts.",
	}
}

func wrongColour(what string) *Refusal {
	return &Refusal{
		Problem: "The encoder was refused: its video is " + what + ", and browsers play only 8-bit 4:2:0.",
		Advice:  "In OBS set Advanced > Color Format to NV12. With ffmpeg use -pix_fmt yuv420p.",
	}
}

func lossless() *Refusal {
	return &Refusal{
		Problem: "The encoder was refused: its video is lossless, which browsers do not play.",
		Advice:  "In OBS set Output > Rate Control to CBR. With ffmpeg use -b:v in place of -qp 0 or -crf 0.",
	}
}

func framesOutOfOrder() *Refusal {
	return &Refusal{
		Problem: "The encoder was refused: it sends B-frames, and its timestamps do not say when they are shown.",
		Advice:  "Turn its B-frames off. In OBS set Output > Max B-frames to 0. With ffmpeg encode again, with -c:v libx264 in place of -c copy.",
	}
}

func keyChanged() *Refusal {
	return &Refusal{
		Problem: "The encoder was hung up on: it published again on the same connection, with another key.",
		Advice:  "Have it connect again after its key has been changed. Most encoders do that by themselves.",
	}
}

func wrongKey(src source) health.Warning {
	return health.Warning{Code: codeWrongKey, Severity: health.Notice,
		Text:   fmt.Sprintf("An encoder (%s) was refused: it did not publish with the stream key.", src),
		Advice: "If it is yours, copy the address that the origin printed: in OBS, Stream > Server and Stream Key."}
}

func keyHeld(src source) health.Warning {
	return health.Warning{Code: codeWrongKey, Severity: health.Critical,
		Text:   fmt.Sprintf("An encoder (%s) has the right key, and was refused because this origin cannot tell yet whether that key was replaced or removed.", src),
		Advice: "If it was not, keep that key under \"Only you can tell\" on the console, and start the encoder again."}
}

func connectionFailed(src source, why error) health.Warning {
	return health.Warning{Code: codeConnection, Severity: health.Notice,
		Text:   fmt.Sprintf("A connection (%s) ended without a usable stream: %v.", src, why),
		Advice: "If it is your encoder, give it the address that the origin printed, starting with rtmp:// or srt://, and start it again."}
}

func srtRefused(cause string) health.Warning {
	return health.Warning{Code: codeConnection, Severity: health.Notice,
		Text:   "An SRT caller was refused: " + cause + ".",
		Advice: "If it is your encoder, give it the address that the origin printed and leave SRT's other settings as they were. Or update it, or have it send by RTMP."}
}

func srtPortFailed(why error) health.Warning {
	return health.Warning{Code: codeConnection, Severity: health.Degraded,
		Text:   fmt.Sprintf("The SRT port failed, and is being opened again: %v.", why),
		Advice: "Start any SRT encoder again that does not reconnect by itself."}
}

func tookOver(newer, older source) health.Warning {
	return health.Warning{Code: codeTakeover, Severity: health.Degraded,
		Text:   fmt.Sprintf("A new encoder (%s) took over from the one that was connected (%s).", newer, older),
		Advice: "If both still run, stop one, or they will take turns."}
}

func encoderGone(src source) health.Warning {
	return health.Warning{Code: codeOffline, Severity: health.Critical,
		Text:   fmt.Sprintf("The encoder (%s) has disconnected.", src),
		Advice: "Start it again. Viewers keep their places and resume by themselves."}
}

func encoderStalled() health.Warning {
	return health.Warning{Code: codeOffline, Severity: health.Critical,
		Text:   "The encoder is connected but has stopped sending pictures.",
		Advice: "Check its camera and network, or start another encoder: it takes over at once."}
}

func pictureOverdue() health.Warning {
	return health.Warning{Code: codeFrameRate, Severity: health.Degraded,
		Text:   "The encoder's sound goes on, but no new picture has come. Viewers get neither until one does.",
		Advice: "Check the camera. If it takes long exposures, repeat frames: in OBS set Video > FPS to 30. With ffmpeg use -vf fps=30."}
}

func rateAdvice(declaredMbps float64) string {
	return SettingsFor(declaredMbps) + " Or raise the stream's rate on the console, which leaves room for fewer viewers."
}

// SettingsFor says how to set an encoder for a declared rate. It leaves a tenth for sound and framing.
func SettingsFor(declaredMbps float64) string {
	video, sound := int(math.Round(declaredMbps*900)), min(96, int(declaredMbps*64))
	return fmt.Sprintf("In OBS set Output > Rate Control to CBR, Video Bitrate to %[1]d Kbps and Audio Bitrate to %[2]d. "+
		"With ffmpeg use -b:v %[1]dk -maxrate %[1]dk -bufsize %[3]dk -b:a %[2]dk.", video, sound, video/2)
}

func bitrateTooHigh(mbps, declaredMbps float64) health.Warning {
	return health.Warning{Code: codeBitrate, Severity: health.Critical,
		Text:   fmt.Sprintf("The encoder sends %.1f Mbps, and the stream is declared as %g Mbps. Seconds over the budget reach no viewer.", mbps, declaredMbps),
		Advice: rateAdvice(declaredMbps)}
}

func burst(size int, declaredMbps float64) health.Warning {
	return health.Warning{Code: codeBurst, Severity: health.Critical,
		Text:   fmt.Sprintf("One second of the stream was %.1f MB, against %.2f MB declared: the encoder's rate has no ceiling.", float64(size)/1e6, declaredMbps/8),
		Advice: rateAdvice(declaredMbps)}
}

func keyframesTooRare(seconds, fps float64) health.Warning {
	return health.Warning{Code: codeKeyframes, Severity: health.Degraded,
		Text: fmt.Sprintf("Keyframes are %.1f s or more apart. A viewer who joins or misses a chunk waits that long for a picture.", seconds),
		Advice: fmt.Sprintf("In OBS set Output (Advanced mode) > Keyframe Interval to 1 s. With ffmpeg use -g %.0f -sc_threshold 0. "+
			"Leave open GOP and intra refresh off.", max(fps, 1))}
}

func onlyRecoveryPoints() health.Warning {
	return health.Warning{Code: codeKeyframes, Severity: health.Degraded,
		Text:   "The encoder sends recovery points in place of IDR frames. A viewer who joins late may first see a partly grey picture, and older iPhones may show none.",
		Advice: "Turn open GOP and intra refresh off in the encoder. With ffmpeg use -x264-params open-gop=0:intra-refresh=0."}
}

func noKeyframeYet(src source) health.Warning {
	return health.Warning{Code: codeNoKeyframe, Severity: health.Critical,
		Text:   fmt.Sprintf("An encoder (%s) is connected but has sent no keyframe, so nothing can be shown yet.", src),
		Advice: "In OBS set Output (Advanced mode) > Keyframe Interval to 1 s. With ffmpeg use -c:v libx264 -vf fps=30 -g 30 in place of -c:v copy."}
}

func noVideoYet(src source) health.Warning {
	return health.Warning{Code: codeNoVideo, Severity: health.Critical,
		Text:   fmt.Sprintf("An encoder (%s) is connected but sends no video. umbra cannot broadcast sound alone.", src),
		Advice: "Check that the camera is on. For a broadcast of sound, add a still picture: with ffmpeg, -loop 1 -framerate 30 -i picture.png."}
}

func frameRateTooLow(fps float64) health.Warning {
	return health.Warning{Code: codeFrameRate, Severity: health.Degraded,
		Text:   fmt.Sprintf("The encoder sends %g frames a second, so viewers' players keep stopping to wait.", fps),
		Advice: "Repeat frames: in OBS set Video > FPS to 30. With ffmpeg use -vf fps=30."}
}

func pictureSkipped(why error) health.Warning {
	return health.Warning{Code: codeBadFrame, Severity: health.Critical,
		Text:   fmt.Sprintf("A frame was left out (%v), so the picture is spoilt until the next keyframe.", why),
		Advice: "Check the network between the encoder and the origin. Over SRT, raise the latency. A frame may have up to 8 MB."}
}

func encoderSlow(speed float64) health.Warning {
	return health.Warning{Code: codeSlow, Severity: health.Critical,
		Text:   fmt.Sprintf("The stream arrives at %.0f%% of real time: the encoder or its network cannot keep up.", speed*100),
		Advice: "In OBS set Output > Encoder Preset to veryfast or lower Video > Output Resolution. With ffmpeg use -preset veryfast."}
}

func encoderFast() health.Warning {
	return health.Warning{Code: codeFast, Severity: health.Critical,
		Text:   "The encoder's timestamps run faster than real time, so it is held back. The picture gets ever older, and viewers will say that they are behind.",
		Advice: "Give the encoder the camera's true frame rate: with ffmpeg, -framerate or -use_wallclock_as_timestamps 1 before -i. For a file, use -re."}
}

func encoderDrifts() health.Warning {
	return health.Warning{Code: codeDrift, Severity: health.Notice,
		Text:   "The encoder's timestamps have fallen seconds behind real time. Either the camera is slower than its stated frame rate, or the encoder cannot keep up and the picture gets ever older. The two look the same, so viewers will say that they are behind.",
		Advice: "If the picture is fresh, restart the encoder with the camera's true frame rate: with ffmpeg, -framerate or -use_wallclock_as_timestamps 1 before -i. If not, use a faster preset or a lower resolution."}
}

func clockJumped(by time.Duration) health.Warning {
	return health.Warning{Code: codeClock, Severity: health.Notice,
		Text: fmt.Sprintf("The encoder's timestamps jumped by %v. The stream carries on.", by.Round(time.Millisecond))}
}

func soundDropped(what string) health.Warning {
	return health.Warning{Code: codeSoundDropped, Severity: health.Degraded,
		Text:   "The stream goes out without sound: the encoder's is " + what + ".",
		Advice: "In OBS set Output > Audio Encoder to AAC and Audio > Channels to Stereo. With ffmpeg use -c:a aac -ac 2."}
}

func soundTracksDropped() health.Warning {
	return health.Warning{Code: codeSoundTracks, Severity: health.Degraded,
		Text:   "The encoder sends more than one sound track. Only the first AAC track is broadcast and archived.",
		Advice: "Mix all that viewers should hear into one track. In OBS choose it under Output > Audio Track. With ffmpeg choose it with -map 0:v -map 0:a:N, or mix with -filter_complex amix."}
}

func soundSkipped(why error) health.Warning {
	return health.Warning{Code: codeBadSound, Severity: health.Degraded,
		Text:   fmt.Sprintf("Some sound was left out: %v.", why),
		Advice: "If this goes on, check the network and the encoder's audio source. With ffmpeg use -c:a aac -af aresample=async=1."}
}

func soundMoved(ahead time.Duration) health.Warning {
	return health.Warning{Code: codeSoundClock, Severity: health.Notice,
		Text:   fmt.Sprintf("The sound's timestamps are %v from the picture's, so the sound is played as it arrives.", ahead.Abs().Round(time.Second/10)),
		Advice: "If it is out of step, let the encoder stamp both from one clock. With ffmpeg use -use_wallclock_as_timestamps 1 on both inputs."}
}

func onlySilence() health.Warning {
	return health.Warning{Code: codeSilent, Severity: health.Notice,
		Text:   "The encoder's sound is completely silent.",
		Advice: "If viewers should hear something, check that the microphone is chosen and not muted: in OBS, look at the Audio Mixer."}
}

func soundStopped() health.Warning {
	return health.Warning{Code: codeSoundStopped, Severity: health.Notice,
		Text:   "The encoder's sound has stopped. Viewers get the picture and silence.",
		Advice: "Check the encoder's audio source."}
}

func failedOver(from, to string) health.Warning {
	return health.Warning{Code: codeFailedOver, Severity: health.Degraded,
		Text:   fmt.Sprintf("No picture came from %s, so %s took over.", from, to),
		Advice: "umbra does not cut back by itself. Do that on the console, once the picture is back."}
}

func standsInAfterOutage(from, to string) health.Warning {
	return health.Warning{Code: codeFailedOver, Severity: health.Degraded,
		Text:   fmt.Sprintf("The telescopes were cut off together, and %s was slow to return, so %s took over.", from, to),
		Advice: "umbra cuts back by itself once the picture is back. Check the lines that the telescopes share on their way to the origin."}
}

func senderSilent(src source) health.Warning {
	return health.Warning{Code: codeOffline, Severity: health.Critical,
		Text:   fmt.Sprintf("No picture comes from the sender (%s).", src),
		Advice: "If its line has dropped, it keeps what it records, and connects again by itself. Otherwise check its encoder."}
}
