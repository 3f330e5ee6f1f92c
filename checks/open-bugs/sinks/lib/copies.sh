# Sourced by the repros whose job copies "payments" to "copies". The job's one argument is its variant.
. "$(dirname "$0")/../lib/common.sh"
try() { # main class, variant, options...
  cat >spec.yaml <<END
pipeline: {name: copy, engine: flink, jars: [job.jar, lib/*.jar], entry-point: $1, arguments: [$2]}
workload: {events: ${events:-600}, keys: 20}
contract:
  compare: fault-free
  inputs:
    payments: {key: card, fields: {id: id, cents: long 1..50_000}}
  outputs:
    copies: {guarantee: ${guarantee:-exactly-once}, ${output:-} query: 'SELECT card, id, cents FROM payments'}
END
  shift
  gate "$@"
}
store_client() { cp "$TIDEMARK_HOME"/maven/dev/tidemark/tidemark-store-client/*/*[0-9T].jar lib/ || cannot "no store client"; } # With it, a sink of the job's own runs
plain() { timeout 150 java -cp "job.jar:lib/*:flink/*:$TIDEMARK_HOME/flink/1.20/*" "$@"; }
