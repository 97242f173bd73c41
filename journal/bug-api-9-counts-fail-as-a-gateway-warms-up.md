# api-9: counts fail as a gateway warms up

**Open.** In six runs of `bench --rough --history 14d --places 300 --board`, 707, 190, 0, 0, 0 and 1,347 counts failed in the minute of warm-up, of about 60,000. None failed afterwards.
They are probably [the refusals of an overload](gateway-overload.md), since a cold gateway can't yet do 1,000 counts a second. That was not traced, and no fix has been tried.
