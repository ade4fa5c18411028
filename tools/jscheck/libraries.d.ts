// The vendored libraries are plain scripts, which define these globals.

import HlsClass, { Fragment, HlsConfig as Config } from "hls.js";
import UPlotClass from "uplot";

declare global {
  type CaptionLibrary = typeof import("@svta/cml-608");
  type CaptionDecoder = import("@svta/cml-608").Cta608Parser;
  type CaptionScreen = import("@svta/cml-608").CaptionScreen;

  const Hls: typeof HlsClass;
  type Hls = HlsClass;
  type HlsConfig = Config;
  type HlsSegment = Fragment;
  const uPlot: typeof UPlotClass;
  type uPlot = UPlotClass;

  interface HTMLMediaElement {
    /** Safari's: the playlist's date at position zero. */
    getStartDate?(): Date;
    /** Safari's: whether the system's own full-screen player shows it. */
    webkitDisplayingFullscreen?: boolean;
    webkitEnterFullscreen?(): void;
  }
}
