# A browser stopped in an export where the sound's sample rate changed

**Found by** a trial with real clients. **This is fixed only for a show that begins without sound.**

**How it showed.** After a cut from 48 kHz to 16 or 22.05 kHz, Chromium stopped with a decoding error, and Firefox lost the sound. At 44.1 kHz Chromium played at the wrong pitch. ffmpeg and mpv were right.

**Cause.** The file's one sound track has a description for each format, and browsers use only the first. A show that began without sound had such a change too, since the silence that stood in had 48 kHz.

**Fix.** When the first sound comes, the silence before it is laid again at that sound's rate. For a change between two real rates, `export` names the chunk and says what to do.

**Tried and failed.** With an ADTS header in every sample, Firefox played on, but Chromium then stopped at 44.1 kHz too. Anything else needs an AAC encoder or several files, and `export` promises one file that is not encoded again.

**Tests.** TestSilenceBeforeAnExportsFirstSoundHasThatSoundsRate, TestBrowserPlaysAnExportWhoseSoundBeginsLate and TestAnExportReportsChangesOfTheSampleRate. TestBrowserPlaysAnExportWhoseSampleRateChanges is expected to fail.

**Cost.** The first silence stays in the file unused, at 1 MB for each hour of it.
