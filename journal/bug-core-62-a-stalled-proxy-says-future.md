# core-62: one stalled proxy refused a third of all reports as `future`

**Found** by a tester, which is a model, on 0.7.0 and 0.6.0. A follower's links took 400 ms each way, and it was paused for 1.5 s at a time. Afterwards counts read 4,013 of 6,000.

**Causes.** Peers' clock readings stand still during a stall, since it may be a leap. Only a stall of 2 s dropped them, and only an answer within 700 ms renewed them. So the proxy's time fell 36 s behind.
And the feed took one proxy's `future` for the verdict.

**Fix.**

- An answer that takes under 2 s bounds the peer's clock: it has got as far as the answer says, and at most a round trip further. The reading is moved into that range.
- A reading is dropped once the stalls since it was taken add up to 2 s. A proxy with no time answers `retry`.
- A feed, or a JSON request, takes `late` or `future` only from two proxies. A parcel that only one has called `future` is sent again in the next epoch.
- The feed's own test for `future` waits until two proxies have told it the time. A new feed could get it from the slow one alone.

**Other refusals that one node makes.**

| Refusal | Result |
|---|---|
| `retry`, `overloaded`, an unreadable opt-out list | The feed goes to another proxy. |
| A JSON request's 429 or 503 | It says to try another proxy. |
| The share that is shed | The least that any proxy gives holds, by design. |
| The feed's own `late` | It goes by the latest time that a proxy gives. That is one that most voters have reached. |

**Tests.** All six cases of `StalledClockTest` failed first. The tester's run reads 6,000 throughout.

**Cost.** A parcel that reaches a closed epoch is sent once more, before its rows go into the next.
