#!/bin/sh
# Backs up the storage servers of a running cluster with rsync, into FOLDER/latest/NAME.
#
#   backup.sh FOLDER storage-1=s1.example:/var/lib/throng/storage-1/data storage-2=...
#
# Servers can't be copied at one instant. A block is stored before its manifest, so if all manifests
# are copied first, none names a block that the backup lacks. Compaction and repair move blocks to
# other files, so the copy counts only if every server has the same file names afterwards.
set -eu

tries=5

fail() {
  echo "backup.sh: $1" >&2
  exit 1
}

names() {
  for server; do
    listing=$(rsync --list-only --exclude=scratch "${server#*=}/") || fail "can't list $server"
    echo "$listing" | awk -v server="${server%%=*}" '{ print server, $NF }'
  done
}

# Files that have not changed are shared with the last backup. Exit code 24 is a vanished file.
copy() {
  from=$1
  shift
  rsync -a --delete --link-dest="../../latest/${from%%=*}" --exclude=lock --exclude=scratch "$@" \
    "${from#*=}/" "$folder/next/${from%%=*}" || [ $? -eq 24 ] || fail "can't copy $from"
}

[ $# -ge 2 ] || fail "usage: backup.sh FOLDER NAME=[HOST:]DATA..."
folder=$1
shift
for server; do
  case ${server%%=*} in "$server" | "" | .* | */*) fail "'$server' is not NAME=[HOST:]DATA" ;; esac
  mkdir -p "$folder/next/${server%%=*}" "$folder/latest/${server%%=*}"
done

while :; do
  before=$(names "$@")
  for server; do copy "$server" --exclude='*.block-log' --exclude='*.segment'; done
  for server; do copy "$server" --include='*.block-log' --include='*.segment' --exclude='*'; done
  after=$(names "$@")
  [ "$before" != "$after" ] || break
  tries=$((tries - 1))
  [ "$tries" -gt 0 ] || fail "the servers' files keep changing; $folder/latest is as it was"
done

sync
rm -rf "$folder/previous"
mv "$folder/latest" "$folder/previous"
mv "$folder/next" "$folder/latest"
