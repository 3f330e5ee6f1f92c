# Jobs of EndOfInputIT.
spec: ${sinks}/idle-assigner.yaml
jobs:
  window/plain: {seeds: [5037, 5115]}
