# A mirror kept a withdrawn frame whose correction came from a Mac

**Found by** an outside test of the archive's clients.

**How it showed.** The correction had the frame's size and time, and its name in another Unicode form. After the withdrawal, each `rclone sync` exited with 0 and kept the wrong bytes.

**Cause.** The two forms are marked only while both are listed. The one that was left got the plain name with its own date, since only versions of one spelling counted.

**Fix.** A withdrawal in any Unicode form moves the name's date on. Its record already names the path in the normal form.

**Test.** TestACorrectionInAnotherUnicodeFormGetsALaterDate

**Cost.** Once anything has been withdrawn, a list computes one digest for each name.
