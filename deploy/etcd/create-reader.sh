#!/bin/sh
# Creates an etcd user and role that can read only the key prefixes on standard input. Run it again after an upgrade.
#
#   plimsoll agent --print-etcd-prefixes | deploy/etcd/create-reader.sh USER
#
# USER is the common name of the agent's client certificate. etcdctl takes its endpoints and an administrator's
# certificate from the ETCDCTL_* variables. The role has no effect until etcd's authentication is enabled; see docs/start/kubernetes.md.
set -eu
user=${1:?usage: plimsoll agent --print-etcd-prefixes | $0 USER}

etcdctl role get "$user" >/dev/null 2>&1 || etcdctl role add "$user"
etcdctl user get "$user" >/dev/null 2>&1 || etcdctl user add --no-password "$user"
while read -r prefix; do
	# An empty prefix would grant every key.
	if [ -n "$prefix" ]; then
		etcdctl role grant-permission --prefix "$user" read "$prefix" >/dev/null
	fi
done
etcdctl user grant-role "$user" "$user"
