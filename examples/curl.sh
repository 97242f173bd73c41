#!/bin/sh
# The partner API from curl: one call to each route. For /v1/watch, see crowd_alert.py.
#
#   THRONG_URL=http://127.0.0.1:PORT THRONG_KEY=... sh examples/curl.sh 'Quay Station'
#
# If the gateway has no public certificate, set CURL_CA_BUNDLE to the operator's ca.pem.
set -eu
: "${THRONG_URL:?set it to the address of a gateway}" "${THRONG_KEY:?set it to your API key}"

# The name as a JSON string's contents: backslashes and quotes are escaped.
place=$(printf '%s' "${1:?give the name of a place}" | sed 's/[\\"]/\\&/g')

# The key goes through standard input, since other users can read a command's arguments.
api() {
  path=$1
  shift
  printf 'Authorization: Bearer %s\n' "$THRONG_KEY" |
    curl --silent --show-error --fail-with-body --header @- "${THRONG_URL%/}$path" "$@"
  echo
}

echo "# The service, and the times that it has data for"
api /v1/info

echo "# The named places"
api /v1/places

echo "# How many are there now?"
api /v1/count --data "{\"place\": \"$place\"}"

echo "# The last 5 minutes and the next 15, minute by minute, as CSV"
api '/v1/count?format=csv' \
  --data "{\"place\": \"$place\", \"from\": \"-5m\", \"to\": \"+15m\", \"step\": \"1m\"}"

echo "# Every place: the last 20 minutes and the next 15, beside what is usual"
api /v1/counts --data '{"places": "*", "from": "-20m", "to": "+15m", "step": "5m", "usual": true}'

echo "# A heat map of the service area in 5 minutes"
api /v1/grid --data '{"time": "+5m"}'
