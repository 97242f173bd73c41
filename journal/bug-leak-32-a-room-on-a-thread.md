# leak-32: a place shaped as a thread singles out one room

Open.

**Found by** a model that reviewed the limits.

**Cause.** A place needs the minimum area, and a mean width of 5 m, so that platforms pass. A room with a thread of 2 km over empty ground has both.

A greater least width would refuse real platforms and streets. It would also leave a room with a hectare of lake or field beside it, which shows as much. No rule has been tried.
Only the operator draws places, and the room's counts keep their holdback and k.

**Test.** `CatalogTest.aRoomOnAThreadIsRefused` is expected to fail.
