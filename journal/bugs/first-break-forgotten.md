# The 201st time off air made an origin forget the first

**Found by** an outside test of sending from the field.

**How it showed.** A sender's seconds from the first break were archived and exported.

**Cause.** A set of decisions keeps the last 200. The log has all, but the origin and the readers put those through a set.

**Fix.** Both take every time off air from the log.

**Test.** TestTheLogSuppliesTheTimesOffAirThatASetHasForgotten.
