# After an upgrade, `close` did not wait for video that the sixth release had set aside

An outside test of upgrades found it: 15 of 26 seconds stayed out of an archive that was closed with exit status 0.

Only files that end in `.owed` count, and the sixth release wrote none. An origin now gives that ending to all unsigned video at its first start on such a folder. It knows the folder by its list of debts, which lacks the origin's own word.

Counting every file with no ending was simpler, but the next release gave that name to the second that an end falls into, so `close` would have waited after each upgrade from there.
A first version refused to open the archive if the disk refused the new names. Now that run owes the files as they are.
The price is that a folder on which that release has run already is not marked. And the sixth release's own last second is owed, since nothing tells it from the rest.

TestVideoThatTheSixthReleaseSetAsideIsOwed shows it.
