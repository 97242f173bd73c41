# The scripts of known bugs, run on 0.7.0

Model testers left scripts that show bugs of 0.5.0 and 0.6.0 on real clusters. A model ran them again at `0030ddc3`, and those marked † at `7bc0a09b`. Both are before the release's last fixes.
**No bug that is called fixed showed.** Three scripts still fail: two show known issues, and one asks for more than is promised.

Up to five clusters shared four cores, most with the quick compiler only, and most scripts ran once. Their controls were not run, nor were they run on an old release again.

## Still failing

| Script | What was seen |
|---|---|
| `cut_csv_reads_complete` | [feed-6](bug-feed-6-cut-input-closes-epochs.md), a known issue: 4,000 phones read 2,000, and `true`. |
| `optout_incomplete` | [cover-48](bug-cover-48-healthy-feeds-read-incomplete.md), a known issue: one epoch read `false`, with a `coverage` of 0.89, and the two after it `null`. |
| `deploy_never_complete` | 3% of the phones switch off during a deploy. It wants `true` throughout, and [the promises](../docs/promises.md) allow `null` for a while. With a wait of 340 s†, 34 epochs read `null`, none `false`, and the last seven `true`. The `null` ended just after the script restarted the feed, so it was not seen to end unaided. |

## Passed as they were

| Subject | Scripts |
|---|---|
| The core | `first_report_in_grace`, `ledger_cut_log` |
| Feeds and Kafka | `added_part_forgotten`, `damaged_record_stops_all`, `deploy_incomplete`, `future_stamp_no_skip`, `json_refused_complete`, `keyless_topic_incomplete`, `library_deadlock`, `number_in_log`, `other_field_refuses_all`, `protobuf_other_message`, `recreated_topic_silent`, `same_topic_two_kafkas`, `unread_partition_complete` |
| Nodes | `add_rerun`, `drain_gives_vote_to_dead`, `recover_after_replacement`, `remove_beside_dead`, `tour` |
| Partners, 0.5.0 | `camara_future`, `crowd_too_few`, `events_hide_rush`, `resume_with_history`, `retired_alert`, `timetable`, `usual_after_set_zone` |
| Privacy | `exclusion_removed`, `info_notes`, `refusals_uncounted`, `revoked_key_cut_gateway`, `watch_audit`, `watch_history` |
| Completeness | `acked_epoch_predicted`, `dead_feed_forgotten` and `dead_feed_late_in_epoch` (at both commits), `deploy_never_complete --retry`†, `known_core50_backlog`, `known_cover35_surge_two_proxies`, `known_cover36_idle_late`, `known_est62_lone_crowd`, `new_ground_complete`, `shorter_carry_complete` |
| Replays and ranges | `network_crowd_range_misses`, `opt_out_spellings`, `platform_range_misses`, `slow_clocks_refuse_the_file` |
| Restores and rotations | `remove_rerun`, `rotate_after_loss`, `rotate_unrevokes`, `rotate_voids_backup`, `zone_changes_usual` |
| Inputs | `absent_disk_is_final`, `batch_loses_all_but_one`, `block_splits_a_number`, `cell_point_passes_for_gps`, `cell_range_read_as_fine`, `exclusion_has_no_margin`, `glue_prefix_blames_schema`, `local_number_misses_opt_out`, `nested_accuracy_unread`, `outline_column_ignored`, `own_name_is_loopback`, `renumbered_phone_misses_opt_out`, `same_date_is_ten_seconds`, `schema_id_in_header`, `second_cluster_takes_partitions` |
| Partners, 0.6.0 | `a_backup_to_a_bucket_stays_local`, `estimate_differs_by_format`, `long_windows_people_are_not_visits`, `ranges_miss_between_masts` |
| Other people's files | `run_inputs places`, 13 cases |
| Time zone rules† | `java_changes_closed_answer`, with Java 17.0.8 as the other |
| Slow disks† | `slow_disks`: data was at most 13 s old. With `ms=100 proxies=15 fault=hiccup`, it was 17 s. Neither had a gap. |

`events_hide_rush`, `timetable` and `deploy_never_complete --retry` first ran out of the time that they were given, and passed with longer.

## Passed after a change to the set-up

A cluster now takes an opt-out list only once its [kind of id](kinds-of-id.md) is stated. No script's check was changed.

| Scripts | Change |
|---|---|
| `optout_path_undone`, `optout_ended` | `--ids text`. So has `optout_incomplete`, above. |
| `feed_without_the_list`, `run_inputs kafka` (4 cases) | `--country IT` |
| `optout_appended`, `optout_second_value`, `optout_exit_code`, `optout_slow_error` | The phones that fill the tile have numbers for names. |
| `optout_cut_restart`, `optout_paused_proxy`, also with `--set` | Both of those. The first run with `--set` broke off, when a proxy closed one of its waiting connections. That was not traced. The second passed. |
| `run_inputs optouts` (11 cases) | Numbers for the fillers, and `--country IT` for the three cases that had no country. |
| `flapping_source_never_pages` | It needed the source to be incomplete in over half of its samples, and now needs one. It was in 22 of 40, so the old condition held too. `ThrongSourceIncomplete` fired. |

## Passed, with a remainder

- `long_windows_people_are_not_visits` does not know the method `distinct_by_part`, and so compared nothing. By that method the truth is 1,500, and the answer was 1,536 (1,285 to 1,862).
- `crowd_too_few`: a crowd of 3,000 still has a forecast peak of 43 (0 to 3,144).
- `network_crowd_range_misses`: 3,000 phones read 198 (0 to 4,799).
- `ranges_miss_between_masts`: 94% or more of the ranges hold, but from masts' positions a 1 km circle is a median 18% off.

## Cell events†

`broker/run cells` passed, with four cores to itself. It fed 1,169,201 events from a file and 1,170,835 from a real broker, a tenth of them of phones that had opted out.
Every verdict was as expected, and the counts were exact: 178,213 and 178,627 phones.

**An earlier run failed,** at `0030ddc3`, with the quick compiler only and two other clusters on those cores. The proxies shed 68% of the file's usable events and 78% of the topic's, and the source was not complete.
All ten minutes of events come at once, to cold proxies. Which limit they met was not traced.

`./study SectorStudy 500000/1/88417`, on a new seed, gave 1 km circles a median error of 2.9 to 5.1%, and every range held. Two to ten of each network's circles had no estimate.

## Not run

- `known_core16_starved`, whose bug is open, and `country_step`, which needs release 0.4.0.
- The soaks, and the scripts that measure a limit: `knee_*`, `outages`, `watches` and `kafka_backlog`. `range_rules` is a study.
- The run in which a JSON feed is cut off from a site, and the variants of other scripts that are not named here.
- Bugs with no script, such as the page's.
