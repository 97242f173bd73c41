# core-91: a watch of 99,900 listed places is refused

**Found** by a model, beside the same fault of boards in [core-66](bug-core-66-boards-end-a-gateway.md)'s fix. With the default heap, such a watch got 429 on an idle gateway. 0.7.0 sent its event. With `above`, it worked.

**Cause.** The list took 16 MB of the key's share of 56 MB, and each event's text needs 46.

**Fix.** A list of places is kept as one text and 4 bytes an id, which the charge for its body covers. So its own charge is gone, for boards too. Its items are made anew for each event, under that event's reservation.
Taking the charge again after each event lost: that can fail, or come after the stream has closed and leak.

**Test.** `QuestionMemoryTest.aWatchIsNotChargedTwiceForItsList`, which failed first. It now demands 200.
