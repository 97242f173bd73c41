# ops-75: `simulate --city port-ansel` failed

**Found** by a model, which wanted a city that no benchmark uses for [the interfaces' timings](the-interfaces.md). Release 0.7.0 has it too.

**How it showed.** `simulate` ended at once with "a mover process failed". `bench` starts the same movers.

**Cause.** A mover gets its orders as JSON. The city was written as users type it, and read by its constant's name, `PORT_ANSEL`. No other name has a hyphen, and no test sent that city to a mover.

**Fix.** The orders are read as they are written.

**Test.** `PhoneDriverMainTest`, for every city, scenario and network.
