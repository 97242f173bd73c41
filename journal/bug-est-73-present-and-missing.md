# est-73: a stopped sender's phones were both present and missing

**Fixed.** Found by a model tester, on the board.

**How it showed.** For about 90 s after a source stopped, a named place went from 467 (395 to 552) to 410 (339 to 984), and calm cards said that they might be over their limits.
Another said that 47% of its phones were counted, beside 80% of its earlier number.

**Cause.** A place bridges 90 s of a phone's silence. Coverage takes the same phone for missing as soon as it runs out, and the range makes up for it again.

**Fix.** A phone that runs out while its sender does not vouch is not present from that epoch on, as it was not after 90 s. Its proved stay stands.
A sender that is up to 10 s behind is still bridged for, since a healthy one can always be, and its dozing phones would come and go.

**Test.** `SilentPhonesTest.aStoppedSendersPhoneIsNotBothMissingAndPresent`.

**Cost.** An outage of 30 s to two minutes is now like a longer one. A place's `value` falls meanwhile, each phone spends a visit when it is back, and a stay that was not yet proved starts again.

| Considered | Why not |
|---|---|
| Let a place's coverage lag by 90 s | Its movers are gone at once, so a short count would read complete. |
| Take the phones as shed | Shedding gives the visit back. A dozing phone of a lagging sender could then make visits without limit, and they would show it. |
| Keep each stay, and only leave it out of `present` | It has none of those costs, but needs a bit in each entry, and in the day's change. It was not built. |
