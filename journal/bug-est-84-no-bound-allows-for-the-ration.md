# est-84: no bound allows for the legs that a ration drops

**Open.** **Found by** a model, while fixing [est-76](bug-est-76-the-ration-moved-a-leg.md).

**How it shows.** A phone has 12 visits a day, 12 legs to places and 12 trips. 1,000 riders who stop at 16 marked stations have no visit at the last four, and those read "at most 369", as complete.
`max` bounds only what was counted, and `high` allows 3% for the rest. `TrueLegsTest.everyTrueNumberIsWithinItsBounds` is marked. A `min_stay` that leaves out trains which only stop keeps most riders within the ration.

None of these was built.

| Option | |
|---|---|
| State each pair's dropped legs | One phone can drop any number, so no ε would hold. |
| State how many phones have run out, and add that to every `max` | ε has room for it. But a city's taxis would then be added to every pair. |
| Mark the rest of the day incomplete once a crowd runs out at one pair | It is one more draw for each kind, and a flag in `FlowProgress`. It misses phones that run out apart and then meet. |
| Bound a place's legs by its own arrivals, at the gateway | It costs no ε, and is for each row. It must read every asked place's hours, and does nothing for trips between zones. This is the likeliest. |
