# api-2: `set time-zone` changed closed answers

**Found by** two model testers. In the week after Rome's clocks changed, `set time-zone` took a closed window's `usual` from 308 to 1,206. A gateway that had cached the answer still said 308.

**Cause.** `usual` went by the catalog's present zone, which no epoch named and the cache's key lacked.

**Fix.** A zone holds from a slot that has not begun, as a place does. The catalog's `timeZoneChanges` only grows, and is in each manifest's stamp.
A window goes by the zone of its last stored epoch. Putting the zone in the cache's key was rejected: gateways would then agree on a changed answer.
A zone in each manifest was rejected, since epochs of 0.5.0 would still need one in the catalog.

**The same mistake elsewhere.** The cache also kept a `usual` after its weeks had expired or left the key's history, so gateways disagreed. It now holds the first epoch that `usual` could go by.
Places, exclusions and parameters already hold from a stated time. A declared gap or a restore empties the caches, and those of batches and watches have the catalog's version and the newest epoch in their keys.
Which places `"*"` lists in `/v1/counts` follows the present catalog, though each one's answer does not.

**Test.** `ClosedUsualTest`.

**Cost.** A new part of the catalog, so `set time-zone` is refused until `upgrade finish`. Windows from before the change need `time_zone` in the question to go by the new zone.
Forecasts are not closed, and follow it at once.
