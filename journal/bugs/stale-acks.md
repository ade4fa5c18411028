# A chunk was called archived with one real copy

**Found by** an outside test of the archive. One keeper's disk stalled for 4.5 s while the other two restarted on older folders. The origin then named all three as holders.

**Cause.** Only files and spooled chunks checked the age of their acks. Live chunks had their own path, which did not. Even where it was checked, an ack could be 2 s old, and the second round could grow stale too.

**Fix.** `conclude` in the registrar is now the only code that says "archived". Once every holder has taken both the bytes and the entry, it asks them all to vouch for both. Each has then answered before and after one instant, at which all the copies existed together, so a later loss is a fault of an archived item and no longer a false claim. A round of over 0.5 s is asked again, and none of over 2 s counts. The call names only the entry's position, so it is as small for a file of 4,096 shelves as for a chunk.

**Test.** TestAnItemIsArchivedOnlyIfItsCopiesExistTogether, for a chunk and a file. The copies vanish only 0.3 s after their acks.

**Cost.** One more round trip to three keepers for each item, or two where that takes over 0.5 s. A holder that takes over 2 s three times is replaced. The archive's calls go to version 3.

Checking the age on the live path too would have passed the outside test, and left the 2 s window. A tighter age alone cannot work, since lines differ by more than any useful bound. What remains is the time that the last answers take to reach the origin, which no protocol can remove.
