#!/usr/bin/env bash
# Runs etcd, kube-apiserver, kube-scheduler and kube-controller-manager from PATH, until it is interrupted, for the
# benchmarks that take a control plane on another machine. docs/internals/testing.md describes them.
#
# CERTIFICATE is the path, without .crt and .key, of a result of `plimsoll certs` that is valid for HOST. Its directory
# has ca.crt. The token in TOKEN_FILE is an administrator's. DIRECTORY gets the data, the logs and a kubeconfig.
# The API server listens on PORT, and etcd on the next.
set -euo pipefail
usage="usage: $0 HOST PORT CERTIFICATE TOKEN_FILE DIRECTORY"
host=${1:?$usage} port=${2:?$usage} certificate=${3:?$usage} token=$(cat "${4:?$usage}") directory=${5:?$usage}
authority=$(dirname "$certificate")/ca.crt
etcd_port=$((port + 1)) peer_url=http://127.0.0.1:$((port + 2))
feature_gates=--feature-gates=DRAPartitionableDevices=true,DRAConsumableCapacity=true,DRAExtendedResource=true

umask 077
mkdir -p "$directory"
echo "$token,admin,admin,system:masters" >"$directory/tokens.csv"
cat >"$directory/kubeconfig" <<END
---
{apiVersion: v1, kind: Config, current-context: test, contexts: [{name: test, context: {cluster: test, user: test}}],
 clusters: [{name: test, cluster: {server: "https://$host:$port", certificate-authority-data: "$(base64 -w0 "$authority")"}}],
 users: [{name: test, user: {token: "$token"}}]}
END

start_program() { "$@" >"$directory/$1.log" 2>&1 & }
trap 'kill -KILL $(jobs -p)' EXIT
start_program etcd --data-dir="$directory/etcd" --log-level=warn --quota-backend-bytes=8589934592 \
	--listen-client-urls="https://0.0.0.0:$etcd_port" --advertise-client-urls="https://$host:$etcd_port" \
	--listen-peer-urls="$peer_url" --initial-advertise-peer-urls="$peer_url" --initial-cluster="default=$peer_url" \
	--client-cert-auth --trusted-ca-file="$authority" --cert-file="$certificate.crt" --key-file="$certificate.key"
start_program kube-apiserver "$feature_gates" --advertise-address=127.0.0.1 --secure-port="$port" \
	--tls-cert-file="$certificate.crt" --tls-private-key-file="$certificate.key" \
	--etcd-servers="https://127.0.0.1:$etcd_port" --etcd-cafile="$authority" --etcd-certfile="$certificate.crt" --etcd-keyfile="$certificate.key" \
	--token-auth-file="$directory/tokens.csv" --authorization-mode=RBAC --service-account-issuer="https://$host:$port" \
	--service-account-key-file="$certificate.crt" --service-account-signing-key-file="$certificate.key" \
	--service-cluster-ip-range=10.96.0.0/24 --endpoint-reconciler-type=none --disable-admission-plugins=ServiceAccount,TaintNodesByCondition
until curl --silent --fail --output /dev/null --cacert "$authority" "https://127.0.0.1:$port/readyz"; do sleep 1; done
controller_flags=("$feature_gates" --kubeconfig="$directory/kubeconfig" --secure-port=0 --leader-elect=false --kube-api-qps=500 --kube-api-burst=500)
start_program kube-scheduler "${controller_flags[@]}"
start_program kube-controller-manager "${controller_flags[@]}" \
	--controllers=namespace-controller,garbage-collector-controller,job-controller,resourceclaim-controller,resourcequota-controller
wait -n
