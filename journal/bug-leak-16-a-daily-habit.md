# leak-16: a daily habit shows within a month

Split from [leak-10](bug-leak-10-limits-of-privacy-and-keys.md). Open.

**Cause.** Over D days a phone's habit adds up like D, and the holdback's noise like √D. So some habit beats any noise.

That does not make a month a limit: more noise, or noise that repeats each day, may take longer to beat, and neither has been measured.

Noise that repeats each day has a flaw on paper. An observer who also has days without the habit subtracts them, which cancels that noise exactly and leaves only what is there now. So a trial of it must give the observer such days.

**Test.** `ObserversTest.aFortnightsHabitIsProvedNoMoreOftenThanOneStay` is expected to fail.
