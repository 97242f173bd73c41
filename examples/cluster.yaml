# A cluster on real machines:  throng init examples/cluster.yaml --dir halvern

# The service area: west, south, east, north.
bbox: [9.62, 44.73, 10.38, 45.27]

# These are the defaults. Once the cluster exists, "throng set" can change bbox, k, carry, retention and time-zone.
k: 20
min-cell: 100
max-cell: 1600
speeds: [1.4, 5, 12, 24]
epoch: 10s
grace: 1s
carry: 30s
holdback: 1
retention: 92d
clock: wall
time-zone: UTC

# How reports name phones: number, imsi, imei, uuid or text. Opt-out lists need it.
# A number needs its country, and a text may have an id-pattern, such as 'u[0-9]+'.
# ids: number
# country: IT

# Named places, relative to this file. More can be added later.
places: halvern-places.geojson
# Count only phones that stay this long, unless a Feature has its own min_stay.
min-stay: 0s

# Trips and dwell times, at all the places above. Without zones, they go by squares of max-cell.
flows: off
# zones: zones.geojson

# A node is a host, or has host, rack, name, port and listen (the address to bind).
# It takes three ports in a row: from 7400 on a gateway, 7410 on a proxy, 7420 on storage.
# Without a rack, its host counts as its rack.
proxies:
  - {host: p1.halvern.example, rack: a}
  - {host: p2.halvern.example, rack: b}
  - {host: p3.halvern.example, rack: c}
  - {host: p4.halvern.example, rack: a}
  - {host: p5.halvern.example, rack: b}

storage:
  - {host: s1.halvern.example, rack: a}
  - {host: s2.halvern.example, rack: b}
  - {host: s3.halvern.example, rack: c}
  - {host: s4.halvern.example, rack: a}
  - {host: s5.halvern.example, rack: b}
  - {host: s6.halvern.example, rack: c}

gateways:
  - g1.halvern.example
  - host: g2.halvern.example
    listen: 0.0.0.0

# Client folders, beside the "feed" and "operator" that every cluster has.
feeds: [edge-north, edge-south]
operators: [on-call]
