# Where the time goes

**The question.** The job is to bring 200,000 people a picture, and then each second. How long does each step take beside its limit, and who is last?
The simulator plays the whole crowd, but its processes compute in no time. One machine holds 1,000 real ones, whose tree is three hops deep and whose servers have under 100 children.
Only many machines can say whether computing or waiting sets the pace in the largest crowd that the lab can play, which is about 38,000.
