# ops-65: `status --check` failed on a healthy cluster under load

**Found by** a tester, which is a model, with 120 million phones on nine machines. **It is fixed in virtual time, and was not run again at that size.**

**How it showed.** With no fault, 29 checks of 30 said "has slow links to", of ever-changing pairs, while epochs took 2 s.

**Causes,** all in `ThinLinks`. The run's logs don't say which weighed most.

| Cause | The fix |
|---|---|
| *Each* link had to carry five times *all* of a proxy's copies. That was [found for three proxies](bug-core-41-followers-were-not-asked.md), where a fault leaves one link. With nine it came to about all that a machine could send. | The need is shared among the links that the loss of another site leaves. For nine proxies in three sites it is halved; for three it is the same. |
| A call that took 10 ms more than the quickest probe counted against its link, however small it was. A busy loop's turn is longer than that. | It takes 100 ms. Quicker padding doubles until it can tell. |
| A check had each proxy pad all of its links at once, through one port | One after another, and each proxy in its own order |
| Stalls added up while a link was proven, and could name it as the proof ran out | They count only in a proof's last 8 s |

**Test.** `BusyLinksTest`: nine proxies, whose messages wait up to 30 ms. Before, three of its four healthy clusters were unwell at every look, one of them with links of any speed. Now none is at any.
It also holds the other half. Links that only just pass keep the 15 s through a site's loss, and thinner ones are named. `SlowNodeTest` and `MeasuredLinksTest` are unchanged.

**What failed.**

- **Dividing the need by the links that are left,** which is by three here. Links that just passed then took up to 15.5 s after a site's loss, since tables and parcels come from particular proxies. So each further link counts by half.
- **Padding while a proxy is down.** It made that epoch up to 2.5 s later, and `status` fails then anyway. It now waits.
- **Starting with padding that is large enough to tell.** That blocks a thin link for a second or more.
- **Allowing 50 ms.** One healthy link was still named.

**Cost.** A link that is only a little too thin is named a few seconds later, and a check can take as much longer, since its padding has to double more often.
