# ops-60: a feed can't connect after a restore

**Found by** a developer, a model, while 0.6.0 was made. **Open.**

**How it showed.** A cluster of version 5 was put back to before an exclusion and a proxy's removal, and an operator's folder handed both on. A new `feed` then exited with "the proxies don't answer", in two runs of two.
With the removal alone, it connects.

**Cause.** Not traced. [leak-27](bug-leak-27-a-restore-undoes-privacy-records.md)'s fix is the likely one.

**Test.** None yet.
