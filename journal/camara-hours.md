# CAMARA's hours, and its release 1.0.0

Population Density Data answers in whole clock hours. Throng cut the first and last to the period, so a client that keyed its data by the hour got keys that it did not expect. Release 1.0.0 got 404.

| Option | Why not, or why |
|---|---|
| Label the hour, and count only the period | Two questions would get two numbers for the same hour, and 20 minutes of a match would pass for its hour. |
| Count all of the hour, with the forecast for its rest | A past question would hold a forecast, which the specification keeps apart. |
| `NO_DATA` for an hour that is not over | Every question about now, and nearly every one about the next hour, would get nothing. |
| **Count all of the hour that lies on the period's side of now, and within the horizon** | An hour that is over has one value, whatever part of it is asked for. |

**Cost.** One gap takes a whole hour's value away, and so does a cluster's start within the hour. A short question now costs an hour's work for each cell.

A wrong guess: that 1.0.0 only added lists of geohashes. It keeps the field `pplDensity`, but changes its unit from people in a square kilometre to people in the cell. Serving 0.3's numbers under the new address would have been 60 times too high at the default precision.
