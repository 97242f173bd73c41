# Time zone rules that no Java and no release can change

**The problem.** Gateways read local times, cut local days and chose last week's hour by the rules of the Java that they ran on.
A model tester's closed question in Asia/Almaty read 1,000 people under Java 17.0.15, and 295 under 17.0.8. Nothing reported the difference.
It is no rare case: Java 17.0.15 has IANA's release 2025a, and 11 of its zone names have other offsets in 2026e, all from autumn 2026.

Rules must still be able to change, since governments move their clocks at a few weeks' notice.

| Option | Why it lost, or won |
|---|---|
| Gateways compare their Java's version of the rules, and refuse to differ | They then agree, but all change together when Java is updated. |
| Each release ships the newest rules | A cluster that upgrades after the clocks changed rewrites the weeks between. |
| Each release ships every edition so far, and the catalog says which holds from when | Right, but an operator must wait for a release, and Maven has one version of a library at a time. |
| The catalog holds the whole database | Every change of a key or place would carry it, and older catalogs would still need a fixed start. |
| **One fixed start in the release, and differences in the catalog** | Chosen. |

**The design.** The start is 2026e, as ThreeTen-Backport 1.7.5 ships it. `TimeZonesTest` pins a digest of all its offsets, so a newer library fails the build.
To take a newer library, ship this one's `TZDB.dat`. Joda-Time and ICU4J have the data too, and were not tried.

An update comes from the Java that runs `set time-zone-rules=java`, `upgrade finish` or the making of a cluster, if that has a later release of the database.
It stores the offsets up to 2100 of only the zones that differ, and zones that are alike share one list.
It rides on a change of zone, and so has that part's guards: it can't be taken back, begins in a slot that has not begun, and is in every later manifest's stamp.

It holds from a day after its slot. The first plan was the slot itself. But an update that comes late sets a clock back at once,
and so repeats the local hour before it. A closed question about that hour would then have been refused as ambiguous.

`ZoneId` can't be subclassed, so each zone's rules are registered with Java under an id of their own. The forecast's code needed no change.
The library lacks `UTC`, `GMT`, `GMT0` and Java's 13 `SystemV` names, which 0.6.0 took. They never change, and still come from Java.

**Checked** on a real cluster, with a copy of Java 17 whose database was altered by hand: a gateway that restarted on it gave the same closed answer, and `set` took its rules.

**The cost.** A library of 0.5 MB. That update made a gateway's settings 40 kB. An operator must act when the rules change, a day ahead; if late, the days between keep the old offsets for good.
Answers of 0.6.0 change once where its Java had other rules, since nothing recorded which those were.
A watch that stays open keeps the rules that it began with. Its times carry their offsets, so they are still the right instants.
The page draws its clock by the browser's rules, and asks in UTC.
