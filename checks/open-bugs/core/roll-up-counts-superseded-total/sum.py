import json, sys
rows = sorted(map(json.loads, open(sys.argv[1] + "/outputs.jsonl", encoding="utf-8")), key=lambda row: row["sequence"])
last = {(row["values"]["card"], row["values"]["start"]): row["values"]["n"] for row in rows}
print(sum(last.values()), len(open(sys.argv[1] + "/inputs.jsonl", encoding="utf-8").readlines()))
