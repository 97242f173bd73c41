# api-1: an alert was never sent, or never ended

**Found by** a model tester. A client with a 7-day key resumed after 27 minutes, and stayed on `above`. One that watched from `-7d` got 403.
After two places were retired and added again, an open stream kept one on `above`, and a resumed one never heard of the other's crowd.

**Cause.** A gateway works out the alerts of the client's last epoch again, and took the result for what the client holds. But a forecast also depends on
the key's history, on what has expired, and on places, exclusions and rules that are to come. The members of `"*"` came from each place's newest drawing, even one that had not begun.
A place that left was dropped with no event.

**Fix.** `ReplayCheck` says whether any of those inputs may have changed, or the epoch was lost. If so, the first event has every place.
`"*"` goes by the drawings of the epoch, and a place that leaves gets a last alert, `ended`. A late event's window is cut to the key's history, and that no longer moves during a request.

**Rejected.**
- Redoing old epochs under their own history limit: an old `Last-Event-ID` would double a key's history.
- A digest of the states in the `id`. It would repeat only what is wrong, and need no list of inputs. But programs read an `id` as an epoch's time.
- Every place on every resume: a client that pages on each event would page after each lost connection.
- `below` for a place that leaves. It would call an uncounted crowd calm.

**Test.** `ResumedWatchTest`, whose nine cases failed before. Five are seeded sequences of changes and breaks, one for each kind of key. One shows the same fault after an expiry, which nobody had reported.

**Cost.** A resume may repeat states. With a forecast, it does whenever the break crosses a whole hour, since the gateway can't tell an expired hour from one that never had data.
A resume works out two events, not one. An epoch that is fed again with other reports, after a restore under the feed clock, is not noticed.
A late forecast learns only from the days that the key still has. So in the tester's script the resumed client's warning ends at 17:10:00, and the unbroken one's at 17:15:30.

**A lead.** In 6 of a model tester's 1,011 comparisons, a running watch's forecast state differed from a new one's. Each had a key with `--min-step`, and a place that changed within the step.
By reading, such a key's watch works out one event for each step, so an unbroken one hears of the change with the next. Another model tester compared 900 states, such keys' among them, and none differed.
