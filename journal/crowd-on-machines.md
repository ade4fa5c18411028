# The crowd on many machines

**The question.** Do 10,000 real processes, with real browsers among them, agree with the simulator on `crowd`, while machines are cut off and destroyed?
Every figure for a large crowd of phones comes from the simulator. One machine of 32 cores has confirmed it only for the 900 programs of `crowd-lab`, whose servers have under 100 children each.
Those take 7 cores, and a browser takes 0.3, so 10,000 need about 100 cores, and twice that to keep the lab's own delay small.
