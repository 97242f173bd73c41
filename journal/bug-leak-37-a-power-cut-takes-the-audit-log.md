# leak-37: a power cut could take a gateway's whole audit log

**Found by** the first run of [the test of power cuts](bug-test-23-no-test-sees-a-missing-sync.md).

**How it showed.** `questions.jsonl` did not outlast the cut, though its bytes had been synced. The manual allows the loss of one second's lines.

**Cause.** Neither the file's name nor its folder's was ever synced, and nor were the renames of a rotation.

**Fix.** The log and its archive make their folder, rename and sync through `DurableFiles`, as other files do.

**Test.** `PowerCutIT`. It does not reach a rotation.

**Cost.** One more sync in each second that has a question.

**A wrong guess.** Twice the failure was put down to a line from the last second, and the test was made to wait for that line.
