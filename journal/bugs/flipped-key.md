# One flipped bit in origin.key started another broadcast

**Found by** an outside test of the archive. The origin started with a new link and an empty archive, and gave no warning.

**Cause.** Any 32 bytes are a key, and records had no checksum.

**Fix.** Every record has a CRC-32 of its content, which ignores white space. It is an extra field of the same version, so keys that people have backed up still open, and get their checksum at the first start. An old key is checked against its folder's archive. `secrets.json` has no checksum, since people edit it; a secret that is one bit from the known one counts as damage.

**Test.** TestNoFlippedBitGivesAnotherKey flips every bit. TestAFlippedBitInTheKeyStartsNoOtherBroadcast runs the program.

**Cost.** Records other than `secrets.json` can be edited only if the checksum is taken out. Damage to an old key that lies alone in an empty folder cannot be seen.
