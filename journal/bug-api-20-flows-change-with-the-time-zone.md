# api-20: in Flows, another time zone asks another question

**Found** by a tester, which is a model, on 0.7.0. Changing the page's zone from UTC to Europe/Rome gave 8,333 visits for 6,091.

**Cause.** The address kept the window as local times.

**Fix.** It keeps instants. An address with local times is read in its own zone.

**Test.** `FlowsIT`, in a real browser, opens the same address in Tokyo's zone. It was written with the fix.

**Cost.** None.
