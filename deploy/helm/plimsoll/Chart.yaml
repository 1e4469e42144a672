apiVersion: v2
name: plimsoll
description: A Plimsoll cell, which checks the actions of one or more clusters
version: 0.3.0
appVersion: 0.3.0
