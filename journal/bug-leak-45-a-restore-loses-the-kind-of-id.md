# leak-45: a restore lost the kind of id, and opted-out phones were counted

**Found by** a tester, which is a model, on release 0.7.0.

**How it showed.** After a backup, another folder set `ids=imei` and an opt-out list. After a restore, that folder handed the list on, but the kind was `text` again. All 100 listed phones were counted, and `status` said "All is well". If the backup had no kind, no report was taken at all.

**Cause.** The kind is a line of the audit trail, and the code assumed that no restore drops a line. That is true of disks, whose trails the proxies merge. But proxies take no trail from an operator, so [a folder's lines are never handed on](bug-leak-27-a-restore-undoes-privacy-records.md).

**Fix.** The kind is a privacy record, as the list is (`IdKindChoice`). A folder with a later kind states it anew, before it hands on its list. A line before that gives the time of the first statement, so that it can't outrank a later one in a third folder or on an old disk.
A catalog that has seen the folder's statement is never changed, whatever the clocks said. A merge of disks now also sets the part `ids`, which would have brought the old kind back once the line had left a full trail. `status` names a kind that only a retired key has signed.

Lines were chosen over a new part, since a restored catalog may have any version, and nodes of 0.7.0 read the statement.

**Test.** `KindOfIdTest`. Its first form passed without the fix, because the stub took the proposed trail, which no proxy does. With the tester's script, all 300 rows of listed phones are `excluded`.

**Cost.** Up to three more changes of the catalog after such a restore.
