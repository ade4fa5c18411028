# An export destroyed another program's `.part` file

**Found by** an outside test of the archive.

**How it showed.** `export --out show.mp4` deleted `show.mp4.part`, even when it failed.

**Cause.** It created its temporary file under that name without looking.

**Fix.** The temporary file has a random name, and is created only if that is free. `export` also looks again whether its output name is free just before it takes it.

**Test.** TestArchiveCommandsWithTheOriginGone

**Cost.** An export that is killed leaves a hidden `.umbra-*.part` file, which the next one does not reuse.
