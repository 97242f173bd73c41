# No part of an input is passed over

Release 0.6.0 dropped or misread several kinds of input without a word. Each was shown on a real cluster.
The rule now is that whatever holds a report, an outline, an accuracy or a schema's id is used, or refused by its name.

## A record that is a batch

With `--column lat=items.0.lat`, 200 of 1,000 phones were counted, and the answer was `complete`.

| Option | Finding |
|---|---|
| Read every item | What a user would like best. But offsets are committed, and verdicts are written, one for each record. Not built. |
| Refuse any array that has an unread item | It would refuse GeoJSON's `[lon, lat, altitude]`. |
| **Refuse a second item of an array from which one item gives the phone or a coordinate** | Chosen. Two chosen items make the array a tuple. One makes it a list of reports, or of phones. |

The price is that a record with one phone's last few fixes is refused too. Nothing says that the first is the newest.

## A schema's id

An id in a header was ignored, so version 2 of an Avro schema was read as version 1: 1.4 m/s east was stored as 24 north.
The conventions were read in the serializers' own sources:

| Writer | Where the id is |
|---|---|
| Confluent | A prefix of 0 and four bytes. Or the header `__value_schema_id`, with that or with 1 and a GUID, and then the indexes of a Protocol Buffers message. |
| Apicurio | The same prefix, or one with eight bytes. Or eight bytes in `apicurio.value.globalId` or `contentId`. |
| AWS Glue | A prefix of 3, then 0 or 5 for zlib, then a UUID |
| Cloudera | The header `value.schema.version.id` |

A list of known headers would miss those that producers make up, so any header that is named like a schema's id or version is one, and its value becomes the `ID` of `schema.ID`.
Content types with an id in them are matched from memory of Azure's and Spring's forms, and were not checked against either.
Glue numbers a file's Protocol Buffers messages in an order of its own, so that pair is refused by name. So is Avro's single-object encoding.

## An accuracy under another name

A cell plan's `range` of 2,500 m passed for GPS, so a region of 100 m that held one phone was released as 200.

| Option | Finding |
|---|---|
| Read `range` as the accuracy | A guess at its meaning and unit |
| Refuse each record with a look-alike | A producer that adds `error: 0` would stop a running feed. Release 0.6.0 mended just that. |
| **Refuse a file or schema at its start, and a JSON record only if the look-alike is over 100 m** | Chosen. Only such a value contradicts "fine". |

JSON is now read to any depth for such members, where it was skipped. Jackson tokenizes what it skips anyway; the added cost was not measured.

## Outlines in a table

A park of 889 m became a circle of 164. Cells are known by their content, not their column's name, since exports call it `the_geom`, `WKT`, `shape` or `Geo Shape`.
A first pattern for WKB took one SHA-256 in 30,000 for a geometry, so it now needs a real type code.

## The rest

- **An exclusion's margin** is added by the command, so stored outlines and closed answers are as they were. Before, 209 of a hall's 1,500 phones were counted next door.
- **A Kafka group** is named after the cluster's authority. Nothing else that a feed holds tells two clusters apart, and a new catalog part would not be in old feeds' folders.
  A rotation makes a new group, which starts at the oldest report that can count. Members of both groups only send duplicates.
- **Alerts** count the time for which a fault held. Prometheus starts a `for` again whenever a label changes, or a sample is missing. `keep_firing_for` helps only once an alert has fired.
- **A name that is loopback on its own machine** stops the node. Binding every address instead would open a port that the operator may have meant to keep closed.
