openapi: 3.0.3
info:
  title: Plimsoll
  version: "1"
  description: |
    Every node of a cell serves the whole API. `x-role` is the token role that an operation requires when the node
    runs with `--tokens`: `public` (no token), `any`, `write`, `read` or `admin`. An admin token passes every check.
    An `application/x-ndjson` body has one JSON object on each line, and its schema describes one line.
  license: {name: Apache-2.0}
servers:
  - url: http://127.0.0.1:7420
security:
  - token: []

paths:
  /healthz:
    get:
      operationId: getHealth
      summary: The process is alive.
      x-role: public
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Error"}
  /readyz:
    get:
      operationId: getReadiness
      summary: The node has caught up and is in a quorum. Otherwise 503.
      x-role: public
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics.
      x-role: read
      responses:
        "200": {description: The text exposition format., content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: How far each cluster is checked. It answers without quorum too.
      description: A write token sees only its own clusters.
      x-role: any
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/actions:
    post:
      operationId: postActions
      summary: Store actions and heartbeats, in any order and any number of times.
      description: |
        An action is at most 4 MiB and a request at most 32 MiB, after decompression. Any Content-Type other than
        the binary one means JSON lines.
      x-role: write
      parameters:
        - {name: Content-Encoding, in: header, schema: {type: string, enum: [identity, zstd, gzip]}}
        - name: Plimsoll-Lease-Holder
          in: header
          description: If it is set, the reply is 503 unless this is the holder of the lease of every cluster in the request.
          schema: {type: string}
      requestBody:
        required: true
        content:
          application/x-ndjson: {schema: {$ref: "#/components/schemas/Action"}}
          application/x-protobuf:
            schema: {type: string, format: binary, description: The message ActionBatch of action.proto.}
      responses:
        "200":
          description: All actions are durable on a majority.
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgement"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/leases/{cluster}:
    post:
      operationId: swapLease
      summary: Compare and set the lease with which a cluster's sources elect a sender.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}
      responses:
        "200":
          description: The stored lease, which was replaced if the request had its generation.
          content: {application/json: {schema: {$ref: "#/components/schemas/Lease"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/verdicts:
    get:
      operationId: getVerdicts
      summary: The verdicts of a version range, in version order.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
      responses:
        "200":
          description: One line for each action that has a verdict.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Verdict"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/window:
    get:
      operationId: getWindow
      summary: Whether a version range is wholly checked, and free of violations.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/cluster"
        - {name: from, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: to, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200":
          description: The result.
          content: {application/json: {schema: {$ref: "#/components/schemas/Window"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts:
    get:
      operationId: getAlerts
      summary: The cell's alerts, in order of seq.
      x-role: read
      parameters:
        - {name: after, in: query, description: Start after this seq., schema: {$ref: "#/components/schemas/Count"}}
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/rule"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/actor"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/newest"
        - $ref: "#/components/parameters/follow"
        - $ref: "#/components/parameters/keepalive"
      responses:
        "200":
          description: One line for each alert. An empty line is a keep-alive.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Alert"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts/{id}:
    get:
      operationId: getAlert
      summary: The alert of one action.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/actionID"
      responses:
        "200": {$ref: "#/components/responses/Alert"}
        default: {$ref: "#/components/responses/Error"}
  /v1/findings:
    get:
      operationId: getFindings
      summary: The conditions that hold now.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
      responses:
        "200":
          description: One line for each rule and subject.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Finding"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents:
    get:
      operationId: getIncidents
      summary: The open incidents.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
        - {name: resolved, in: query, description: Include recently resolved incidents., schema: {type: boolean}}
      responses:
        "200":
          description: One line for each incident.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Incident"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/export:
    get:
      operationId: getExport
      summary: A version range with its starting ledger, as input for `plimsoll check`.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/cluster"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
      responses:
        "200": {description: The export., content: {application/x-ndjson: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/config:
    get:
      operationId: getConfig
      summary: The cell's configuration.
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Config"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putConfig
      summary: Replace the cell's configuration.
      x-role: admin
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Config"}}
          application/yaml: {schema: {$ref: "#/components/schemas/Config"}}
      responses:
        "200": {$ref: "#/components/responses/Config"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: putMember
      summary: Add a node to the cell.
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AddMemberRequest"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteMember
      summary: Remove a node from the cell.
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/recovery/force:
    post:
      operationId: forceRecovery
      summary: Make this node stop waiting for its awaited peers. Acknowledged actions can be lost.
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/backup:
    get:
      operationId: getBackup
      summary: An archive of everything that was acknowledged before the request.
      x-role: admin
      responses:
        "200": {description: The input of `plimsoll restore`., content: {application/x-tar: {}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/cells:
    get:
      operationId: getCellMap
      summary: The cell map. It has no cells in a deployment of one cell.
      x-role: any
      responses:
        "200":
          description: The cell map.
          content: {application/json: {schema: {$ref: "#/components/schemas/CellMap"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet/status:
    get:
      operationId: getFleetStatus
      summary: The status of every cell. A cell that does not answer is unchecked.
      x-role: read
      responses:
        "200":
          description: The status.
          content: {application/json: {schema: {$ref: "#/components/schemas/FleetStatus"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet/alerts:
    get:
      operationId: getFleetAlerts
      summary: The alerts of every cell.
      x-role: read
      parameters:
        - {name: cursor, in: query, description: Start after the line with this cursor., schema: {type: string}}
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/rule"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/actor"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/newest"
        - $ref: "#/components/parameters/follow"
        - $ref: "#/components/parameters/keepalive"
      responses:
        "200":
          description: One line for each alert, and one for each cell that cannot be read.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/FleetAlert"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet/alerts/{id}:
    get:
      operationId: getFleetAlert
      summary: The alert of one action, from whichever cell raised it.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/actionID"
      responses:
        "200": {$ref: "#/components/responses/Alert"}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves:
    post:
      operationId: moveCluster
      summary: Move a cluster to another cell, or resume that move.
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MoveRequest"}}}
      responses:
        "200":
          description: The finished move.
          content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves/{cluster}:
    put:
      operationId: acceptMove
      summary: Called by the source cell of a move. The target imports the cluster; another cell records the move.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves/{cluster}/incidents:
    post:
      operationId: postMoveIncidents
      summary: Called by the target cell of a move, to continue the cluster's open incidents.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, description: The hand_over command of docs/formats/incidents.md.}}}
      responses:
        "200": {description: The records of the incidents., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves/{cluster}/state:
    get:
      operationId: getMoveState
      summary: Called by the target cell of a move.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
        - {name: generation, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {description: The state of the sealed cluster., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}

  /:
    get:
      operationId: getConsole
      summary: The web console. The page has no data of its own.
      x-role: public
      security: []
      responses:
        "200": {$ref: "#/components/responses/HTML"}
  /console/assets/{name}:
    get:
      operationId: getConsoleAsset
      summary: A static file of the console.
      x-role: public
      security: []
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The file., content: {"*/*": {}}}
  /console/overview:
    get:
      operationId: getConsoleOverview
      summary: A part of the console's page. It is not a stable interface.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
      responses:
        "200": {$ref: "#/components/responses/HTML"}
        default: {$ref: "#/components/responses/Error"}
  /console/alerts/{id}:
    get:
      operationId: getConsoleAlert
      summary: A part of the console's page. It is not a stable interface.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/actionID"
      responses:
        "200": {$ref: "#/components/responses/HTML"}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    actionID: {name: id, in: path, required: true, schema: {type: string}, example: "eu-1:1042"}
    cluster: {name: cluster, in: query, required: true, schema: {$ref: "#/components/schemas/Cluster"}}
    clusterFilter: {name: cluster, in: query, description: Only this cluster., schema: {$ref: "#/components/schemas/Cluster"}}
    clusterInPath: {name: cluster, in: path, required: true, schema: {$ref: "#/components/schemas/Cluster"}}
    from: {name: from, in: query, description: The first version. The default is 0., schema: {$ref: "#/components/schemas/Count"}}
    to: {name: to, in: query, description: The last version. The default is the newest., schema: {$ref: "#/components/schemas/Count"}}
    tenant: {name: tenant, in: query, description: The action's tenant or a tenant in the evidence., schema: {type: string}}
    rule: {name: rule, in: query, schema: {$ref: "#/components/schemas/Rule"}}
    node: {name: node, in: query, description: A node in the evidence., schema: {type: string}}
    actor: {name: actor, in: query, schema: {type: string}}
    since: {name: since, in: query, description: Inclusive bound on raised_at., schema: {type: string, format: date-time}}
    until: {name: until, in: query, description: Exclusive bound on raised_at., schema: {type: string, format: date-time}}
    limit: {name: limit, in: query, description: End after this many alerts., schema: {type: integer, minimum: 1}}
    newest:
      name: newest
      in: query
      description: Start with this many of the newest alerts. It excludes limit.
      schema: {type: integer, minimum: 1, maximum: 10000}
    follow: {name: follow, in: query, description: Keep the reply open for new alerts., schema: {type: boolean}}
    keepalive:
      name: keepalive
      in: query
      description: The interval of keep-alives, 50ms or more. They stop while the node has no contact to the control leader.
      schema: {type: string, default: 1s}

  responses:
    Error:
      description: |
        307: another cell owns the cluster; see Location. 400: invalid input; nothing was stored. 401: no valid
        token. 403: the token, the Origin or the Host is not allowed. 404: no such item. 408: the body arrived too
        slowly. 409: conflict. 410: removed by retention. 413: over a size limit. 415: unknown Content-Encoding.
        421: the actions belong to several cells; split them by cell_map. 429 or 503: repeat the whole request, on any
        node.
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Alert:
      description: The alert.
      content: {application/json: {schema: {$ref: "#/components/schemas/Alert"}}}
    Config:
      description: The configuration in force.
      content: {application/json: {schema: {$ref: "#/components/schemas/Config"}}}
    Empty:
      description: Done.
      content: {application/json: {schema: {type: object, additionalProperties: false}}}
    HTML: {description: HTML., content: {text/html: {}}}
    Probe:
      description: The probe succeeded.
      content: {application/json: {schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}}}

  schemas:
    Count: {type: integer, format: int64, minimum: 0}
    Time: {type: string, format: date-time}
    Strings: {type: array, items: {type: string}}
    StringMap: {type: object, additionalProperties: {type: string}}
    Name: {type: string, minLength: 1, maxLength: 512}
    Cluster: {type: string, pattern: "^[a-z0-9][a-z0-9._-]{0,62}(@[0-9]+)?$", example: eu-1}
    Amounts: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
    Severity: {type: string, enum: [critical, warning]}
    State: {type: string, enum: [current, unchecked]}
    Phase: {type: string, enum: [recovering, rebuilding, catching-up, serving]}
    Reason:
      type: string
      enum: [no-quorum, catching-up, needs-snapshot, gap, behind, source-silent, moving, cell-unreachable]
    Rule:
      type: string
      enum:
        - admission-overcommit
        - capacity-inflated
        - capacity-shrunk
        - counter-overcommit
        - cross-tenant-write
        - dedicated-resource
        - device-conflict
        - foreign-claim
        - namespace-takeover
        - network-exposed
        - network-unprotected
        - node-overcommit
        - quota-exceeded
        - release-in-use
        - tenant-admin-access
        - unallocated-claim
        - unknown-device
    Config: {type: object, description: See docs/configuration.md.}

    Action:
      description: |
        An action has exactly one body: a property of ObjectBody, or one from delete_namespace to heartbeat. The server
        also accepts lowerCamelCase names, integers as decimal strings, and null for an absent field.
      allOf:
        - $ref: "#/components/schemas/ObjectBody"
        - type: object
          required: [cluster, version]
          properties:
            cluster: {$ref: "#/components/schemas/Cluster"}
            version: {$ref: "#/components/schemas/Count"}
            prev_version: {$ref: "#/components/schemas/Count"}
            time: {$ref: "#/components/schemas/Time"}
            actor: {type: string}
            actor_inferred: {type: boolean}
            tenant: {type: string}
            delete_namespace: {$ref: "#/components/schemas/Deletion"}
            delete_node: {$ref: "#/components/schemas/Deletion"}
            delete_pool: {$ref: "#/components/schemas/Deletion"}
            delete_policy:
              type: object
              required: [namespace, name]
              properties: {namespace: {$ref: "#/components/schemas/Name"}, name: {$ref: "#/components/schemas/Name"}}
            release: {type: object, required: [claim], properties: {claim: {$ref: "#/components/schemas/Name"}}}
            unbind: {type: object, required: [pod], properties: {pod: {$ref: "#/components/schemas/Name"}}}
            snapshot:
              type: object
              properties:
                part: {type: integer, default: 0}
                parts: {type: integer, default: 1}
                objects: {type: array, items: {$ref: "#/components/schemas/ObjectBody"}}
                coverage: {type: array, items: {$ref: "#/components/schemas/CoverageGap"}}
            heartbeat: {type: object}
    Deletion: {type: object, required: [name], properties: {name: {$ref: "#/components/schemas/Name"}}}
    ObjectBody:
      type: object
      properties:
        put_namespace:
          type: object
          required: [name]
          properties:
            name: {$ref: "#/components/schemas/Name"}
            tenant: {type: string}
            labels: {$ref: "#/components/schemas/StringMap"}
        put_node:
          type: object
          required: [name]
          properties:
            name: {$ref: "#/components/schemas/Name"}
            tenant: {type: string}
            capacity: {$ref: "#/components/schemas/Amounts"}
            labels: {$ref: "#/components/schemas/StringMap"}
            units: {$ref: "#/components/schemas/StringMap"}
        put_pool:
          type: object
          required: [name]
          properties:
            name: {$ref: "#/components/schemas/Name"}
            tenant: {type: string}
            node: {type: string}
            counters: {$ref: "#/components/schemas/Amounts"}
            units: {$ref: "#/components/schemas/StringMap"}
            devices:
              type: array
              items:
                type: object
                required: [name]
                properties:
                  name: {$ref: "#/components/schemas/Name"}
                  consumes: {$ref: "#/components/schemas/Amounts"}
                  capacity: {$ref: "#/components/schemas/Amounts"}
                  shareable: {type: boolean}
        put_policy:
          type: object
          required: [namespace, name]
          properties:
            namespace: {$ref: "#/components/schemas/Name"}
            name: {$ref: "#/components/schemas/Name"}
            all_pods: {type: boolean}
            public: {type: boolean}
            from_namespaces: {type: array, items: {$ref: "#/components/schemas/Selector"}}
        put_quota:
          type: object
          required: [tenant]
          properties:
            tenant: {$ref: "#/components/schemas/Name"}
            limits: {$ref: "#/components/schemas/Amounts"}
            units: {$ref: "#/components/schemas/StringMap"}
        allocate:
          type: object
          required: [claim, namespace]
          properties:
            claim: {$ref: "#/components/schemas/Name"}
            namespace: {$ref: "#/components/schemas/Name"}
            name: {type: string}
            devices:
              type: array
              items:
                type: object
                required: [pool, device]
                properties:
                  pool: {$ref: "#/components/schemas/Name"}
                  device: {$ref: "#/components/schemas/Name"}
                  amounts: {$ref: "#/components/schemas/Amounts"}
                  admin: {type: boolean}
        bind:
          type: object
          required: [pod, namespace, node]
          properties:
            pod: {$ref: "#/components/schemas/Name"}
            namespace: {$ref: "#/components/schemas/Name"}
            name: {type: string}
            node: {$ref: "#/components/schemas/Name"}
            requests: {$ref: "#/components/schemas/Amounts"}
            claims: {$ref: "#/components/schemas/Strings"}
            admitted: {type: boolean}
    Selector:
      type: object
      properties:
        match_labels: {$ref: "#/components/schemas/StringMap"}
        match_expressions:
          type: array
          items:
            type: object
            required: [key, operator]
            properties:
              key: {type: string}
              operator: {type: string, enum: [In, NotIn, Exists, DoesNotExist]}
              values: {$ref: "#/components/schemas/Strings"}
    CoverageGap:
      type: object
      required: [reason]
      properties:
        reason: {type: string}
        rules: {$ref: "#/components/schemas/Strings"}

    Acknowledgement:
      type: object
      required: [acknowledged]
      properties:
        acknowledged: {type: integer, description: The number of actions. Heartbeats are not counted.}
    Error:
      type: object
      required: [error]
      properties:
        error: {type: string}
        line: {type: integer, description: The number of the invalid line or binary record.}
        cell_map: {$ref: "#/components/schemas/CellMap"}
    Lease:
      type: object
      properties:
        generation: {$ref: "#/components/schemas/Count"}
        holder: {type: string, maxLength: 1024}
        cursor: {type: string, maxLength: 1024}
    Verdict:
      type: object
      required: [id, verdict]
      properties:
        id: {type: string}
        verdict: {type: string, enum: [safe, violation, unchecked]}
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
    Window:
      type: object
      required: [result]
      properties:
        result: {type: string, enum: [clear, violations, unchecked]}

    Alert:
      type: object
      required: [seq, id, cluster, version, rules, severity, summary, kind, evidence]
      properties:
        seq: {$ref: "#/components/schemas/Count"}
        id: {type: string}
        cluster: {$ref: "#/components/schemas/Cluster"}
        version: {$ref: "#/components/schemas/Count"}
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
        severity: {$ref: "#/components/schemas/Severity"}
        summary: {type: string}
        time: {$ref: "#/components/schemas/Time"}
        raised_at: {$ref: "#/components/schemas/Time"}
        actor: {type: string}
        actor_inferred: {type: boolean}
        tenant: {type: string}
        kind: {type: string, description: The action's body key.}
        first_snapshot: {type: boolean}
        evidence: {type: array, items: {$ref: "#/components/schemas/Evidence"}}
        omitted_evidence_count: {type: integer}
    Evidence:
      type: object
      required: [rule, subject, summary]
      properties:
        rule: {type: string, description: "A Rule or, in a finding, inventory-drift."}
        subject:
          type: object
          properties:
            node: {type: string}
            pool: {type: string}
            device: {type: string}
            counter: {type: string}
            tenant: {type: string}
            namespace: {type: string}
            policy: {type: string}
            pod: {type: string}
            claim: {type: string}
        summary: {type: string}
        change: {type: string}
        node: {type: string}
        tenants: {$ref: "#/components/schemas/Strings"}
        counter:
          type: object
          required: [used, limit]
          properties:
            used: {type: number, description: An integer that can exceed 2^64.}
            limit: {$ref: "#/components/schemas/Count"}
            baseline: {$ref: "#/components/schemas/Count"}
            unit: {type: string}
        holders: {type: array, items: {$ref: "#/components/schemas/Holder"}}
        holder_count: {type: integer}
        republishes: {type: array, items: {$ref: "#/components/schemas/Republish"}}
    Holder:
      type: object
      required: [charge, version]
      properties:
        pod: {type: string}
        claim: {type: string}
        namespace: {type: string}
        name: {type: string}
        tenant: {type: string}
        device: {type: string}
        charge: {$ref: "#/components/schemas/Count"}
        version: {$ref: "#/components/schemas/Count"}
    Republish:
      type: object
      required: [version, effect, before, after]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        actor: {type: string}
        effect: {type: string, enum: [dropped, repriced, limit-raised, sharing-changed]}
        device: {type: string}
        before: {$ref: "#/components/schemas/Count"}
        after: {$ref: "#/components/schemas/Count"}
    Finding:
      allOf:
        - $ref: "#/components/schemas/Evidence"
        - type: object
          required: [cluster, version, severity]
          properties:
            cluster: {$ref: "#/components/schemas/Cluster"}
            version: {$ref: "#/components/schemas/Count"}
            severity: {$ref: "#/components/schemas/Severity"}
    Incident:
      type: object
      required: [id, cluster, rule, severity, summary, alert_count, opened_at, updated_at]
      properties:
        id: {type: string}
        cluster: {$ref: "#/components/schemas/Cluster"}
        rule: {type: string, description: A Rule or cluster-unchecked.}
        actor: {type: string}
        severity: {$ref: "#/components/schemas/Severity"}
        summary: {type: string}
        description: {type: string}
        alert_count: {type: integer}
        first_alert_id: {type: string}
        last_alert_id: {type: string}
        opened_at: {$ref: "#/components/schemas/Time"}
        updated_at: {$ref: "#/components/schemas/Time"}
        resolved_at: {$ref: "#/components/schemas/Time"}
        resolution: {type: string, enum: [cleared, retired, moved]}
        muted: {type: boolean}

    Status:
      type: object
      required: [node, quorum, ready, clusters]
      properties:
        node: {type: string}
        cell: {type: string}
        quorum: {type: boolean}
        ready: {type: boolean}
        clusters: {type: array, items: {$ref: "#/components/schemas/ClusterStatus"}}
        phase: {$ref: "#/components/schemas/Phase"}
        awaited_peers: {$ref: "#/components/schemas/Strings"}
        warnings: {$ref: "#/components/schemas/Strings"}
        control_leader: {type: string}
        shards:
          type: array
          items:
            type: object
            properties:
              shard: {type: integer}
              leader: {type: string}
              term: {$ref: "#/components/schemas/Count"}
              commit_index: {$ref: "#/components/schemas/Count"}
              available: {type: boolean}
        members:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              address: {type: string}
              voter: {type: boolean}
              reachable: {type: boolean}
              phase: {$ref: "#/components/schemas/Phase"}
        membership_changing: {type: boolean}
        disk:
          type: object
          properties:
            total_bytes: {$ref: "#/components/schemas/Count"}
            available_bytes: {$ref: "#/components/schemas/Count"}
            reserve_bytes: {$ref: "#/components/schemas/Count"}
            log_bytes: {$ref: "#/components/schemas/Count"}
            checkpoint_bytes: {$ref: "#/components/schemas/Count"}
            verdict_store_bytes: {$ref: "#/components/schemas/Count"}
            log_written_bytes: {$ref: "#/components/schemas/Count"}
        backlog_actions: {$ref: "#/components/schemas/Count"}
        feature_version: {$ref: "#/components/schemas/Count"}
    ClusterStatus:
      type: object
      required: [cluster, state, checked_version]
      properties:
        cluster: {$ref: "#/components/schemas/Cluster"}
        state: {$ref: "#/components/schemas/State"}
        reason: {$ref: "#/components/schemas/Reason"}
        checked_version: {$ref: "#/components/schemas/Count"}
        unchecked_up_to_version: {$ref: "#/components/schemas/Count"}
        lost_windows:
          type: array
          items:
            type: object
            properties: {from: {$ref: "#/components/schemas/Count"}, to: {$ref: "#/components/schemas/Count"}}
        needs_snapshot: {type: boolean}
        source_faults:
          type: array
          items:
            type: object
            properties:
              version: {$ref: "#/components/schemas/Count"}
              kind: {type: string, enum: [skipped-version, conflicting-duplicate]}
        coverage: {type: array, items: {$ref: "#/components/schemas/CoverageGap"}}
        expired_up_to_version: {type: integer, format: int64}
        evaluation_failed: {type: boolean}
        shards: {type: array, items: {type: integer}}
        retired: {type: boolean}
    AddMemberRequest:
      type: object
      required: [address]
      properties:
        address: {type: string, description: The peer address of the node.}

    CellMap:
      type: object
      required: [cells]
      properties:
        cells:
          type: array
          items:
            type: object
            required: [name, servers]
            properties:
              name: {type: string}
              servers: {$ref: "#/components/schemas/Strings"}
              clusters: {$ref: "#/components/schemas/Strings"}
              default: {type: boolean}
        moves: {type: object, additionalProperties: {$ref: "#/components/schemas/Move"}}
    MoveRequest:
      type: object
      required: [cluster, to]
      properties:
        cluster: {type: string, description: A name without an epoch.}
        to: {type: string}
    Move:
      type: object
      required: [generation, from, to, done]
      properties:
        generation: {$ref: "#/components/schemas/Count"}
        from: {type: string}
        to: {type: string}
        done: {type: boolean}
    FleetStatus:
      type: object
      required: [state, cells, clusters]
      properties:
        state: {$ref: "#/components/schemas/State"}
        cells:
          type: array
          items:
            type: object
            required: [cell, state]
            properties:
              cell: {type: string}
              state: {$ref: "#/components/schemas/State"}
              reason: {$ref: "#/components/schemas/Reason"}
              node: {type: string}
              error: {type: string}
        clusters:
          type: array
          items:
            allOf:
              - $ref: "#/components/schemas/ClusterStatus"
              - {type: object, required: [cell], properties: {cell: {type: string}}}
    FleetAlert:
      type: object
      required: [cell, cursor]
      properties:
        cell: {type: string}
        cursor: {type: string, example: "c1:17,c2:4"}
      oneOf:
        - $ref: "#/components/schemas/Alert"
        - type: object
          required: [unavailable]
          properties: {unavailable: {$ref: "#/components/schemas/Reason"}, error: {type: string}}
