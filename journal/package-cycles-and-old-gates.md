# Package cycles, and the gates of old versions

## Cycles

**The problem.** In release 0.6.0, eleven of `proxy`'s packages formed one cycle, so none could be read alone. By the time that we measured again, other work had broken that one up.
`jdeps` showed eleven small cycles in nine modules. For each, a search over all orders of its packages gave the fewest references that pointed upwards: 30 in all.

| What pointed upwards | What was done |
|---|---|
| A package's helpers lay beside the class that starts everything | The helpers moved down (`cli.command`, `bench.figures`), or the starter up (`gateway.service`) |
| A class lay below what it used | It moved: `index.entries`, `CallAdmission`, `StorageHeads`, `SignedCatalogFile` |
| One constant or method was borrowed | It moved, or became an argument |
| A format's class calls the frozen reader of its earlier versions, which makes that class | Left. A `legacy` package counts as part of its parent. |

`NoPackageCyclesTest` holds it, with ArchUnit, in 10 s. It failed on a real new cycle about 20 minutes after it landed.
Checkstyle's import control lost, on paper: it needs a list of the allowed imports, and misses a class that is used without one. The test does not see `rivals` and `broker`, which are not shipped.

**The cost.** The gateway's routes are now public, since `GatewayService` wires them from another package.

## Gates

A *gate* keeps a node from writing something until the cluster's version says that every node can read it. Eleven gates waited for version 6, so that 0.5.0 could run beside this release.
Two of them had a second way to do the same thing, by lines in the audit trail.

They are deleted, which takes 115 lines out of the product. A node of 0.6.0 can read all of it, whatever the cluster's version, and this release calls no older node.

| Option | |
|---|---|
| Keep them | A restored backup of version 5 would go on with weaker rules, such as unprepared manifests, until somebody ran `upgrade finish`. |
| Raise such a cluster to version 6 by itself | Nodes of 0.5.0 would stop on hearing that. One upgraded node would then stop the cluster of an operator who had skipped a release. |
| **Write version 6's things at once, and refuse to call 0.5.0** | The upgraded node alone is of no use, and says why. |

What old releases wrote is still read: the trail's lines, and notices that prepare nothing. The two fault tests of the wait after such a notice now plant one, with `FakeStorage.unprepare`, and demand what they did.
`SavedDataIT` passes on every fixture. No real node of 0.5.0 was run beside this release.

**A wrong guess:** that nothing but a mixed cluster reached these gates. Any old backup that is restored does.
