# An origin started without its archive's drive, and forgot the seconds that waited there

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** It said `safe` with nothing lost, and `close` exited with 0 while 14 s lay on the drive. Seconds that it then stored below the mount point were forgotten in turn.

**Cause.** Only keepers noted their archive's drive. An origin took the empty mount point for a lost disk, and did not count that as a loss.

**Fix.** Origins use the keepers' check, and refuse to start. If the operator gives the drive up, the loss is counted as unknown.

**Test.** TestAnOriginDoesNotForgetWhatWaitsOnADriveThatIsAway

**Cost.** Such an origin needs its drive, or the deletion of `drive.json`, before the show can go on there.

**Afterwards.** A tester of the fix found that a link to a folder on the drive, which leads nowhere while that is away, was let through. It is refused too.
