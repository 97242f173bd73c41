# core-91: a watch of 99,900 listed places is refused

**Found** by a model, beside the same fault of boards in [core-66](bug-core-66-boards-end-a-gateway.md)'s fix. With the default heap, such a watch gets 429 on an idle gateway. 0.7.0 sent its event. With `above`, it works.

**Cause.** The list takes 16 MB of the key's share of 56 MB, and each event's text needs 46.

**Open.** A board gives the list's charge up once it is under way. A watch keeps its list between events, so it would have to take the charge again after each, which can fail, or come after the stream has closed and leak.
A list that holds less than 160 bytes an id would settle it.

**Test.** `QuestionMemoryTest.aWatchIsNotChargedTwiceForItsList` is marked.
