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
