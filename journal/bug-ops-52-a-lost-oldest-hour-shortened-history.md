# ops-52: a lost oldest hour passed for the time before history

**Found by** a model tester, on release 0.5.0.

**How it showed.** Every copy of the oldest hour was deleted, and no gap was declared. A restarted gateway gave `usual` 900 for a closed window, where it had given 560.
`dump` left the hour out, said nothing and exited 0. With a later hour lost, both refused.

**Cause.** A storage server named its first manifest as the oldest, even if that manifest named a missing one before it. Gateways and `dump` read nothing before the oldest.

**Fix.** A server with a hole before its first manifest names no oldest epoch (`LocalStore.beginning`). If no server names one, readers go back to the expiry mark, meet the hole, and refuse.

**The option that lost.** A server could name the start of the hole. But readers take the least that they hear, so one server that is refilling would move every gateway's start for good.

**Test.** `LostOldestHourTest`, which got 200 without the fix.

**Cost.** Nothing says when the lost hours began. So until a restore or `gap declare`, a gateway that has started since refuses every `usual` and forecast that needs an earlier time, and its `/v1/info` gives the expiry mark as `oldest`.
The fix needs upgraded storage servers, and `dump` needs this release's command too.
