# test-14: a test needed two lost hours to be read in one page

**Found by** the full CI, after [cover-4](bug-cover-4-a-loss-spread-over-its-district.md)'s fix had made the pages of a long question shorter. `LostDataIT` failed in 2 runs of 2.

**Cause.** It loses two hours, asks about five, and wanted the second lost hour named. A question stops at the first page that fails, which now ends after the first lost hour. Its message was true.

**Fix.** The long question must name the first lost hour, and a question about each lost hour must fail and name that hour. Before, nothing checked the first.

**Cost.** An operator learns of a second lost hour from `status` or `gap list`, and not always from the same 503.
