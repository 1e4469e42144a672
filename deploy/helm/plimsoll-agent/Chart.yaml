apiVersion: v2
name: plimsoll-agent
description: Sends the commits of a Kubernetes cluster to a Plimsoll cell, with read-only access
version: 0.3.0
appVersion: 0.3.0
kubeVersion: ">=1.31.0-0"
