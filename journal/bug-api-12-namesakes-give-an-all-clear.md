# api-12: areas with one name give a false all-clear

**Found** by a tester, which is a model, on 0.7.0. Two Features were named "Platform", with no ids. Both filled, one emptied, and the webhook got "All clear: Platform" while the other held 1,490.

**Cause.** An area's id falls back to its name. A batch's answers are told apart by their order, but an event has only the areas that changed, and so only their ids.

**Fix.** A watch with `above` numbers repeated ids: `Platform`, `Platform (2)`. Each keeps the limit that `above_by_id` gives the shared id. This is in the gateway, so every client gains.
Batches keep their ids, since closed answers keep their bytes. The pager adds the id to a text whose name another crowded place has too.

**Considered.** Refusing the file is simpler, but platforms and halls do share names.

**Tests.** `DebouncedWatchTest.areasThatShareAnIdAreToldApart`, which failed before, and `PagerTest.anAllClearIsNotTakenForANamesakes`.

**Cost.** None.

The tester's script passed on the fix, on real processes.
