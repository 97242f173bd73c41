# api-3: the page showed short or old numbers as good ones

**Found by** a model tester, in Chromium. With one of two feeds stopped, 10 of 12 cards had no word of it. A stopped feed left the map in full colour.
A window that was 87% gap said that 79% of the phones were counted, and at 1280 by 800 that was out of view.

**Cause.** `verdict` returned a warning before it looked for doubts. Under the feed clock the gateway calls nothing stale, and the map used the page's own `Freshness` only for its badge.
Warnings were the last lines of a figure, and none gave `data_share`.

**Fix.** A warning carries its doubt, and a short count is not compared with `usual`. Without fresh counts, the present and its forecast fade and say "Out of date".
A figure's warnings stand between its heading and its number, with the share of the time that has no data. A cell's readout says when the map is short or old.

**Test.** The first three of `HonestPageChecks`, in `PartnerIT`.

**Cost.** The map says "Out of date" for one round trip when it opens, or its tab comes back.
