#!/bin/sh
# The CAMARA APIs from curl: a token, and one call to each API about the ground near a point.
# The arguments are the name of your API key, a latitude and a longitude.
#
#   THRONG_URL=http://127.0.0.1:PORT THRONG_KEY=... sh examples/camara.sh first 45.0329 10.0836
set -eu
: "${THRONG_URL:?set it to the address of a gateway}" "${THRONG_KEY:?set it to your API key}"
client=${1:?give the name of your API key} lat=${2:?give a latitude} lon=${3:?give a longitude}

# Prints an answer, or stops with the gateway's words. Secrets come through standard input,
# since other users can read a command's arguments.
call() {
  path=$1
  shift
  if ! body=$(curl --silent --show-error --fail-with-body "${THRONG_URL%/}$path" "$@"); then
    printf '%s\n' "$body" >&2
    exit 1
  fi
  printf '%s\n' "$body"
}
bearer() { printf 'Authorization: Bearer %s\n' "$1"; }
field() { printf '%s\n' "$2" | sed "s/.*\"$1\":\"\([^\"]*\)\".*/\1/"; }
camara() {
  bearer "$token" | call "$1" --header @- --header 'x-correlator: example' \
    --header 'Content-Type: application/json' --data "$2"
}

# The point that lies so many degrees north and east of the one given.
point() {
  LC_ALL=C awk -v lat="$lat" -v lon="$lon" -v north="$1" -v east="$2" \
    'BEGIN { printf "{\"latitude\": %.6f, \"longitude\": %.6f}", lat + north, lon + east }'
}

grant=$(printf '%s' "$THRONG_KEY" | call /oauth2/token --data grant_type=client_credentials \
  --data-urlencode "client_id=$client" --data-urlencode client_secret@-)
token=$(field access_token "$grant")

echo "# How many devices are within 500 m now?"
camara /region-device-count/v0.2/count \
  "{\"area\": {\"areaType\": \"CIRCLE\", \"center\": $(point 0 0), \"radius\": 500}}"

# A replayed city has its own clock, so ask the gateway what time it is.
info=$(bearer "$THRONG_KEY" | call /v1/info --header @-)

echo "# How many will be in each cell near the point, on average in the rest of this hour?"
camara /population-density-data/v1/retrieve "{
  \"area\": {\"areaType\": \"POLYGON\",
    \"boundary\": [$(point -0.001 -0.001), $(point -0.001 0.001), $(point 0.001 0)]},
  \"precision\": 6, \"startTime\": \"$(field now "$info")\", \"endTime\": \"$(field now "$info")\"}"
