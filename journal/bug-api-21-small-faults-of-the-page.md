# api-21: small faults of the page

**Found** by a tester, which is a model, in Chromium on 0.7.0. Its six finds are kept together here.

| What showed | Cause | Now |
|---|---|---|
| A thin area was "Withheld" in phones, and had "4 people" in people. | The test for a mere trace took the scaled number. | It takes phones. No test shows that. |
| "At most 518, in phones" stood above rows of 723 people, and looked smaller. | Answers give bounds only in phones. | The sentence says that they stand for more people. |
| "Save as CSV" said "Trying again", and never did. | It showed the words of the page's refresher. | It says that the file was not saved, and the line goes with the next answer. |
| In Flows, withheld zones were white with no word on it, a window with no data had "Too few visits", and closed hours turned grey. | The live map's style took in both maps. | Notes say both, and only the live map turns grey. |
| A window that ended tonight got "There is no forecast that far ahead". Flows opened on the first place. | | Such a window ends at now, and Flows opens on the map's place. |
| A limit of 15000 was clipped while it was edited. | The field was too narrow. | It is wider. |

`FlowsIT` checks the notes, the grey, the window and the CSV in a real browser. Those checks were written with the fixes.

**Still open,** with no fix tried and no test:

- An area that the chart calls withheld has a fraction of a phone in its CSV, which is the API's own number.
- The last hour's axis can jump to three times its data.
- After a place is picked by keyboard, the readout keeps the old position.
