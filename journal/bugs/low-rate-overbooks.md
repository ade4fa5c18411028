# At low rates a full tree took more viewers than it could feed

**Found by** an outside test of the live tree, on real processes.

**How it showed.** At 100 kbps, with no fault, admitted viewers lost 509 chunks in 80 s.

**Cause.** A slot cost a fixed multiple of the rate. In the simulator a browser takes 86 kbps at 50, 137 at 100, 351 at 300 and 566 at 500.

**Fix.** `tuning.Feed` adds what the multiple leaves out below 500 kbps. The advice on rates uses it too.

**Tests.** TestAFullTreeLosesNothingAtALowRate.

**Cost.** 3% fewer slots at 300 kbps, and 18% fewer at 100.
