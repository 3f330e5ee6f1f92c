# Sourced by the repros on Iceberg.
. "$(dirname "$0")/../lib/common.sh"
fetch ice org.apache.iceberg:iceberg-flink-runtime-1.20:1.11.0 org.apache.hadoop:hadoop-client-runtime:3.4.1
cp ice/{iceberg,hadoop,commons-logging}*.jar lib/
mkdir flink && find "$TIDEMARK_HOME/flink/1.20/table" -name '*.jar' -exec ln -sf {} flink/ \;
compile "$shared"/{In,Lake}.java
try() { # variant, options...
  cat >spec.yaml <<END
pipeline:
  name: lake
  engine: flink
  jars: [job.jar, lib/*.jar]
  entry-point: Lake
  arguments: [$1]
  tables: {copies: "CREATE TABLE cards.copies ($columns) USING iceberg TBLPROPERTIES ('format-version' = '2')"}
workload: {events: 300, keys: 20}
faults: {checkpoints: 8}
assume: {${assume:-}}
contract:
  compare: fault-free
  inputs:
    payments: {key: card, fields: {id: id, cents: long 1..50_000}}
  outputs:
    copies: {$output}
END
  gate "$@"
}
