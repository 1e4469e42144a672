#!/usr/bin/env bash
# Builds Kueue, Volcano and KAI from their Go modules, and copies their custom resource definitions.
# Usage: build.sh OUTPUT_DIRECTORY
set -euo pipefail
mkdir -p "$1"/{bin,definitions}
output_directory=$(realpath "$1")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT

# Enters a writable copy of a module. Its replace directives apply only while it is the main module.
enter_module() {
  local name=$1 module=$2 definitions=$3
  cd "$work_directory"
  cp -R --no-preserve=mode "$(go mod download -json "$module" | sed -n 's/.*"Dir": "\(.*\)".*/\1/p')" "$name"
  cd "$name"
  rm -rf vendor
  sed -s '1i ---' "$definitions"/*.yaml > "$output_directory/definitions/$name.yaml"
}

enter_module kueue sigs.k8s.io/kueue@v0.17.8 config/components/crd/bases
# The directory of the metrics certificate has no flag.
sed -i 's|"/etc/kueue/metrics/certs"|os.Getenv("KUEUE_CERTIFICATE_DIRECTORY")|' cmd/kueue/main.go
go build -mod=mod -o "$output_directory/bin/kueue" ./cmd/kueue

enter_module volcano volcano.sh/volcano@v1.14.1 config/crd/volcano/bases
# The module's archive omits its nested module.
go mod edit -replace volcano.sh/apis=volcano.sh/apis@v1.14.1
go build -mod=mod -o "$output_directory/bin/volcano-scheduler" ./cmd/scheduler

enter_module kai github.com/kai-scheduler/KAI-scheduler@v0.19.0 deployments/kai-scheduler/crds
go build -mod=mod -o "$output_directory/bin/kai-scheduler" ./cmd/scheduler
go build -mod=mod -o "$output_directory/bin/kai-binder" ./cmd/binder
