# api-5: five small faults of the page

**Found by** a model tester, in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| A failed save said "Trying again" | It shared the words of parts that do | "Nothing was saved" |
| An event of several days was listed as one | Its end had no date | It has one, if that differs |
| A forecast was read out like a count | The readout ignored `predicted` | It says "a forecast" |
| A reload undid Clear | An address with no area means the first place | The address says `area=none` |
| "Back to live" dropped the focus | The button disables itself | The slider takes the focus |

**Test.** The last three of `HonestPageChecks`, in `PartnerIT`. The fixes cost nothing.

**Not changed.** A `--min-step 1h` key's days in Adelaide start at 23:30, and the answer says so. Its steps are whole hours of UTC, and Adelaide's midnight is not one.
Steps that followed the question's zone would let the key subtract two windows, and so read half an hour.
