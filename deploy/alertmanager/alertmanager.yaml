# Add these routes to your Alertmanager configuration, and give dead-mans-switch and on-call their integrations.
route:
  receiver: on-call
  routes:
    - matchers: ['alertname="PlimsollWatchdog"']
      receiver: dead-mans-switch
      group_by: ['...']
      group_wait: 0s
      group_interval: 30s
      repeat_interval: 1m
    # Plimsoll has grouped the alerts already, so each incident is a group of its own and is sent at once.
    - matchers: ['alertname=~"PlimsollIncident|PlimsollNoQuorum"']
      receiver: on-call
      group_by: ['...']
      group_wait: 0s
      # This must exceed a second instance's --cluster.peer-timeout (15s), or that pages again at a resolution. It is also
      # the timeout of a notification, and so must outlast the time that a starting instance waits for its peers.
      group_interval: 30s
      # The longest interval that works with the default --data.retention.
      repeat_interval: 120h
      routes:
        # A group pages for its members. Routes of tenants or clusters get them, if they precede the parent or follow this route.
        - matchers: ['plimsoll_group!=""']
          receiver: group-members
          continue: true

receivers:
  - name: dead-mans-switch
  - name: group-members
  - name: on-call
