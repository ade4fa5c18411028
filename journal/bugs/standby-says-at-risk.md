# The console that stood by said "At risk" all through a healthy show

An outside check of a recorded load run found it.

A keeper's record shows a new shelf only some seconds later. The origin that acts counts the acks meanwhile. The other got each entry at once and had no acks,
so its newest shelves always seemed to have no holder.

An origin now counts the holders that a new entry names, for as long as it would count their acks. An old entry that comes while it catches up gets no such credit.

TestTheOriginThatStandsBySeesNoRiskInAHealthyShow shows it. It costs nothing.
