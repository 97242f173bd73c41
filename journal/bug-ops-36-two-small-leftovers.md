# ops-36: a removed node can keep running, and a mended audit disk stays a problem

**Found by** the `t-ops` tester, a model.

- `node remove` was killed just after its last change. The node kept running, and a second `node remove` said "there is no node". `down` stops it.
- After a full audit disk was mended, `status --check` kept failing until the next question was asked.

**Open.** No fix was tried, the causes were not looked for, and there is no test yet. Neither loses data or changes an answer.
