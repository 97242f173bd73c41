package throng.proxy.catalog;

import throng.model.Grid;
import throng.model.Motions;
import throng.model.Rules;
import throng.proxy.places.PlaceIndex;

/** An epoch's rules, with the grid and the named places that go with them. Threads may share it. */
public record Geography(Rules rules, Grid grid, Motions motions, PlaceIndex places) {}
