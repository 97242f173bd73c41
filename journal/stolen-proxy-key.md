# Who a feed believes

## The problem

A feed took the list of proxies from whichever proxy showed the highest catalog version. Its settings may name a proxy that has
since been revoked. A thief with that proxy's folder and address could claim version 1,000 and a list of one, and get every exact
position from then on. The manual only told operators to copy new settings to every feed. An operator's commands had the same
flaw, and wrote what they learned into the feeds' settings. `StolenKeyTest` and `AdminClientTest` showed both.

## Options

| Option | Why not, or why |
|---|---|
| Send feeds the signed catalog | Our first thought. The signing key is in the stolen folder. |
| Have the authority sign revocations | Its key would be needed for every removal, and a thief can still keep quiet about one. |
| Ask storage, as a starting proxy does | Feeds have no route to storage, and it passes on what the same key signed. |
| Need a majority of the proxies in the settings | A feed would no longer start once most of those were replaced, though one is promised to be enough. |
| Believe any proxy that says another is revoked | Nothing leaks, but the thief can stop every feed. |
| **Count voices, the newly named proxies' too; two at least** | One survivor leads to the others, and they confirm it. Nothing changes on the wire. |

Voices are counted by the name in the certificate, so more addresses give a thief no more. Time and the newest published epoch are
believed only from proxies on the agreed list; before, a thief could also make every report `late`.

An honest proxy that restarts with an old disk would have been the thief's second voice until its ledger caught up. It has learned
from storage that there is a newer catalog, so it now refuses feeds meanwhile.

## The price

A feed that reaches only one proxy does not start. A running feed keeps its list, however few answer. Two stolen keys win if they
are [more than the honest proxies that answer](bug-leak-10-limits-of-privacy-and-keys.md).

## How a revocation survives

A restore or a recovery can leave two catalogs of which neither came from the other, so versions don't settle it:

| Who | What it does |
|---|---|
| Every node | Refuses all that any catalog has revoked since it started, its settings included. A gateway reads the catalog of every storage server. |
| The ledger | Goes on with the catalog that more storage servers hold, and adds what the other revoked. It also takes up revocations that only a proxy's settings have. |
| A storage server | Shows proxies a catalog that it has given up, until the live one has its revocations. |
| An operator's command | Hands on any revocation that its folder has and the cluster lacks. |
| A proxy that has heard neither the ledger nor most of storage for 10 s | Refuses feeds. |

That is why `cert revoke` waits 15 s if a proxy does not answer.

| Who | Believes a list of proxies when |
|---|---|
| A feed | At least two give it, and every other list has fewer voices. The rest must have failed to answer; or, if nobody disagrees and those are most of the proxies that it knew, have been silent for a second. It sends no report before that, and keeps asking while it runs. |
| An operator | At least two give the same catalog, and every other has fewer voices. If any disagrees, it asks all that they name. |
