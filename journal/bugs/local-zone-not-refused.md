# A query in a local zone was not refused

Status: fixed.

**Found by** a model, testing SQL scripts as a team would.

**How it showed.** A right script that added up by the day in Asia/Shanghai failed its own query, which counted days in UTC.

**Cause.** The refusal searched the text for a list of functions, looked only at tables with a watermark, and took any `TIMESTAMPADD` for the cure.

**Fix.** `LocalZone` follows each `TIMESTAMP_LTZ` through the plan. It may be copied, compared with its like and moved. Any other use is refused, unless the query has moved it by just the zone's offset. So are `FROM_UNIXTIME`, `UNIX_TIMESTAMP`, and a sink's column of the other kind of timestamp. A wider search of the text would have refused right queries that only copy such a column.

**Cost.** In a zone with summer time, a `TIMESTAMPADD` no longer lifts the refusal.

**Test.** `OwnQueryIT.inALocalZoneOnlyWhatDependsOnItIsRefused`.
