# A new broadcast in the same folder published the old one's sound

An outside test of the operator's tools found it. A rehearsal's sound waited for keepers in `not-archived/`. The operator removed `origin.key` for a new link, and the new broadcast archived that sound and deleted it.

The list of files that move to `other-broadcast-1/` lacked that folder. It now moves with the rest, and comes back with the key.

TestSoundThatWaitsForKeepersStaysWithItsBroadcast shows it.
