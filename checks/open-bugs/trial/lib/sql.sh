# shellcheck shell=bash
# Shared by the repros. Source it. It needs TIDEMARK_HOME, and works in a temporary folder. Nothing listens on PORT.
set -u
give_up() { echo "Could not set up: $*"; exit 2; }
bug() { echo "The bug shows: $*"; exit 1; }
[ -x "${TIDEMARK_HOME:-}/bin/tidemark" ] || give_up "TIDEMARK_HOME must name a release."
LIB=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
WORK=$(mktemp -d) || give_up "no temporary folder."
trap 'rm -rf "$WORK"' EXIT
export TIDEMARK_CACHE=${TIDEMARK_CACHE:-$WORK/cache} NO_COLOR=1 PYTHONPATH=$LIB PYTHONDONTWRITEBYTECODE=1 PYTHONUTF8=1
cd "$WORK" || exit 2

tm() { "$TIDEMARK_HOME/bin/tidemark" "$@"; }

export SETTINGS="SET 'table.local-time-zone' = 'UTC';
SET 'execution.checkpointing.interval' = '10s';
SET 'table.exec.source.idle-timeout' = '1 min';"
BROKER="'properties.bootstrap.servers' = '127.0.0.1:${PORT:-22000}'"
export JSON="'format' = 'json'" AVRO="'format' = 'avro'"
export FRAMED="'format' = 'avro-confluent', 'avro-confluent.url' = 'http://127.0.0.1:$((${PORT:-22000} + 1))'"

# The options of a right Kafka table: reads TOPIC [FORMAT'S OPTIONS], writes TOPIC [FORMAT'S OPTIONS].
reads() { echo "WITH ('connector' = 'kafka', 'topic' = '$1', $BROKER, 'properties.isolation.level' = 'read_committed', 'scan.startup.mode' = 'earliest-offset', ${2:-$JSON})"; }
writes() { echo "WITH ('connector' = '${SINK:-kafka}', 'topic' = '$1', $BROKER, ${2:-$JSON}, 'sink.delivery-guarantee' = 'exactly-once', 'sink.transactional-id-prefix' = '$1-tx', 'properties.transaction.timeout.ms' = '900000')"; }

# draft [QUERY]: init and confirm on job.sql, and then give the last output its query.
draft() {
  rm -f tidemark.yaml tidemark.tables*.sql
  tm init job.sql --flink-version "${FLINK:-2.2}" > init.log 2>&1
  tm confirm tidemark.yaml > /dev/null 2>&1 || give_up "init wrote no spec: $(cat init.log)"
  [ -n "${1:-}" ] || return 0
  printf '      query: |\n        %s\n' "$1" > query.part
  sed -i "$(grep -nE '^      (guarantee|key):' tidemark.yaml | tail -1 | cut -d: -f1)r query.part" tidemark.yaml
}

# trial LABEL [OPTION...]: runs tidemark.yaml, shows the verdict, and returns the exit code. The text stays in run.log.
trial() {
  echo "--- $1"; shift
  tm run tidemark.yaml --trials "${TRIALS:-4}" --seed 0 --runners "${RUNNERS:-2}" --heap 1024 "$@" > run.log 2>&1
  local code=$?
  grep -E '^(PASS|FAIL|INCONCLUSIVE|error|[a-z-]+: .*trials?\)$|  (proved|what|expected|actual) | +the table )' run.log | cut -c1-260
  echo "exit code $code"
  return "$code"
}
