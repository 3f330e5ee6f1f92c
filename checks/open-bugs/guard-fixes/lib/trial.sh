# Sourced after common.sh. Builds Job.java, and writes three specs.
rm lib/*; cp "$TIDEMARK_HOME/examples/flink-json/target/flink-json.jar" lib/
javac -nowarn -proc:none -d classes -cp "lib/*:$TIDEMARK_HOME/flink/1.20/*:$TIDEMARK_HOME/lib/*" "$shared"/{Kit,Job}.java 2>javac.log || cannot "javac: $(cat javac.log)"
jar cf job.jar -C classes .
spec() { cat >"$1.yaml" <<END
pipeline: {name: job, engine: flink, jars: [job.jar, lib/*.jar], entry-point: com.acme.Job, options: {variant: none}}
workload: {events: 3000, keys: 30}
contract:
  inputs:
    pay: {key: card, time: ts, fields: {id: id, shop: string shop-# 7, cents: long 1..5000}, watermarks: {disorder: 5s, idleness: 2m}}
  $2
  outputs: $3
END
}
totals='{fields: {card: key, start: window.start, n: count(), cents: sum(cents)}}'
spec window 'window: {tumbling: 1m, late: dropped}' "{out: $totals}"
spec both 'window: {tumbling: 1m, late: dropped}' "{out: $totals, copy: $totals}"
spec model 'model: {class: com.acme.Job$Model, stage: balance}' '{out: {}}'
spec archive 'compare: fault-free' "{out: {query: \"SELECT card, id, cents FROM pay WHERE shop <> 'shop-1'\"}}"
try() { # spec, variant, options...: leaves the exit code in $code
  local spec=$1 variant=$2; shift 2
  timeout 200 "$TIDEMARK_HOME/bin/tidemark" run "$spec.yaml" --seed 0 --trials "${trials:-16}" --runners 2 --heap 1024 --set "pipeline.options.variant=$variant" "$@" >run.log 2>&1
  code=$?
  echo "--- $variant $*: exit $code"
  grep -E -m1 '^  (what|reason) ' run.log | cut -c1-500
  sed -n -E '/^(PASS|FAIL|INCONCLUSIVE)/,$p' run.log | grep -vE '^$|^  (run|trial size|--set) ' | head -n 9 | cut -c1-300
  [ $code -le 2 ] || tail -n 8 run.log
}
rows() { # Builds Rows.java, and writes its spec
  rm lib/*; cp "$TIDEMARK_HOME/examples/flink-jdbc/target/flink-jdbc.jar" lib/; compile "$shared"/{Kit,Rows}.java
  spec rows 'window: {tumbling: 1m, lateness: 5m, late: dropped}' '{t: {guarantee: upsert, fields: {card: key, start: window.start, n: count(), cents: sum(cents)}}}'
  sed -i 's/acme.Job/acme.Rows/; s/keys: 30/keys: 30, late: 20%/' rows.yaml; echo 'assume: {fenced-store: true}' >>rows.yaml
}
table() { echo "pipeline.tables.t=CREATE TABLE t (card varchar(200), start bigint, n $1, cents bigint, PRIMARY KEY (card, start))${2:-}"; }
