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
      summary: The node has caught up, is in a quorum, and lacks no history that only a minority has. Otherwise 503.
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
      description: A write token sees only its own clusters and the feature version.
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
        - name: Plimsoll-Expected-Grant
          in: header
          description: If it is set, the reply is 412 if the cell has another grant of the same fleet, as after a restore.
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
          headers:
            Plimsoll-Leader:
              description: Whether this node leads the cell, "true" or "false". Actions that are sent to the leader save a round trip.
              schema: {type: string}
          content: {application/json: {schema: {$ref: "#/components/schemas/Acknowledgement"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/actions/stream:
    get:
      operationId: openActionStream
      summary: Upgrade the connection to a stream of small batches, which docs/internals/formats/action-stream.md describes.
      x-role: write
      parameters:
        - {name: Upgrade, in: header, required: true, schema: {type: string, enum: [plimsoll-actions/1]}}
      responses:
        "101": {description: The connection now carries frames.}
        default: {$ref: "#/components/responses/Error"}
  /v1/actions/watermark:
    get:
      operationId: getWatermark
      summary: Say which acknowledged actions are in the archive, as docs/guides/archive.md describes.
      x-role: write
      responses:
        "200":
          description: Each action that was acknowledged under grant before this request is archived once archived reaches this pending.
          content: {application/json: {schema: {$ref: "#/components/schemas/Watermark"}}}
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
  /v1/audit/{cluster}:
    post:
      operationId: sendAuditReport
      summary: Report who wrote across tenants, and who requested deletions. It changes no verdict, and can be repeated.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/AuditReport"}}}
      responses:
        "200":
          description: The report is stored.
          content: {application/json: {schema: {$ref: "#/components/schemas/AuditReply"}}}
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
        - $ref: "#/components/parameters/allowStale"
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
        - {name: after, in: query, description: Start after this seq. 409 if the feed ends before it., schema: {$ref: "#/components/schemas/Count"}}
        - {name: Plimsoll-Feed-Generation, in: header, description: "The generation of the alert in after, or 0 if it has none. 409 if the cell has lost that alert, or if this header is absent and the seq follows a restore or a data loss.", schema: {$ref: "#/components/schemas/Count"}}
        - {name: Plimsoll-Feed-Skip-Expired, in: header, description: "Pass over expired alerts instead of answering 410, and include those that only their cluster retains.", schema: {type: boolean}}
        - {name: Plimsoll-Feed-Any-Owner, in: header, description: "Do not redirect if another cell owns the cluster.", schema: {type: boolean}}
        - {name: before, in: query, description: End before this seq. It excludes follow., schema: {type: integer, minimum: 1}}
        - $ref: "#/components/parameters/allowStale"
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
      summary: The conditions that hold now, cluster by cluster.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/anyRule"
        - {name: condition, in: query, description: Only the finding of this key. It needs cluster., schema: {type: string}}
        - {name: limit, in: query, description: End after this many findings., schema: {type: integer, minimum: 1}}
        - {name: after, in: query, description: The next of the previous page., schema: {type: string}}
        - $ref: "#/components/parameters/allowStale"
      responses:
        "200":
          description: One line for each rule and subject, and one of the rule ledger-stopped for a cluster whose findings are unknown.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/FindingLine"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents:
    get:
      operationId: getIncidents
      summary: The open incidents, newest first.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/anyRule"
        - $ref: "#/components/parameters/resolved"
        - $ref: "#/components/parameters/allowStale"
        - {name: former_owner, in: query, description: "Answer from this cell's incidents, even if the cluster has moved away.", schema: {type: boolean}}
      responses:
        "200":
          description: One line for each incident.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Incident"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents/{id}:
    get:
      operationId: getIncident
      summary: An open or recently resolved incident.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/incidentID"
      responses:
        "200": {description: The incident., content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents/{id}/acknowledge:
    post:
      operationId: acknowledgeIncident
      summary: Record that the token's owner works on an open incident.
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/incidentID"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/IncidentChange"}}}
      responses:
        "200": {description: The incident., content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/incidents/{id}/close:
    post:
      operationId: closeIncident
      summary: Resolve an incident whether or not its conditions stand.
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/incidentID"
      requestBody:
        content: {application/json: {schema: {$ref: "#/components/schemas/IncidentChange"}}}
      responses:
        "200": {description: The incident., content: {application/json: {schema: {$ref: "#/components/schemas/Incident"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/silences:
    get:
      operationId: getSilences
      summary: The silences in force, oldest first.
      x-role: read
      parameters:
        - {name: ended, in: query, description: Include those that have ended., schema: {type: boolean}}
      responses:
        "200":
          description: One line for each silence.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Silence"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/silences/{id}:
    put:
      operationId: putSilence
      summary: Create a silence. Repeating the request changes nothing.
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/silenceID"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SilenceRequest"}}}
      responses:
        "200": {description: The silence., content: {application/json: {schema: {$ref: "#/components/schemas/Silence"}}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: expireSilence
      summary: End a silence now.
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/silenceID"
      responses:
        "200": {description: The silence., content: {application/json: {schema: {$ref: "#/components/schemas/Silence"}}}}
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
        - {name: former_owner, in: query, description: "Answer from this cell's history, even if the cluster has moved away.", schema: {type: boolean}}
      responses:
        "200": {description: The export., content: {application/x-ndjson: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/holders:
    get:
      operationId: listHolders
      summary: The pods and claims of a cluster with their frozen charges, now, at a time or after a version. It answers 410, with the oldest time, beyond the node's history.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/cluster"
        - {name: node, in: query, description: "Only the pods on this node, and the claims in its pools.", schema: {type: string}}
        - {name: pool, in: query, description: Only the claims in this pool., schema: {type: string}}
        - {name: device, in: query, description: Only the claims on a device of this name., schema: {type: string}}
        - {name: tenant, in: query, description: Only the holders of this tenant., schema: {type: string}}
        - {name: at, in: query, description: The cell's time. It excludes version., schema: {type: string, format: date-time}}
        - {name: version, in: query, description: The last action to apply., schema: {type: integer, format: int64, minimum: 1}}
        - {name: former_owner, in: query, description: "With at or version: answer from this cell's history, even if the cluster has moved away.", schema: {type: boolean}}
      responses:
        "200": {description: The holders., content: {application/json: {schema: {$ref: "#/components/schemas/HolderList"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/resource-hours:
    get:
      operationId: getResourceHours
      summary: What a tenant held in this cell's clusters during a time. It answers 410, with the oldest time, beyond the node's history.
      x-role: read
      parameters:
        - {name: tenant, in: query, required: true, schema: {type: string}}
        - {name: since, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: until, in: query, description: The default is now., schema: {type: string, format: date-time}}
        - {name: cluster, in: query, description: "Only this cluster, without an epoch suffix.", schema: {type: string}}
        - {name: pool_prefix, in: query, description: Only the claims in pools whose name starts with this., schema: {type: string}}
      responses:
        "200": {description: The resource-hours., content: {application/json: {schema: {$ref: "#/components/schemas/UsageReport"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/report:
    get:
      operationId: getReport
      summary: What this cell checked and found during a time. It answers 410, with the oldest time, beyond the node's history.
      x-role: read
      parameters:
        - {name: since, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: until, in: query, description: The default is now., schema: {type: string, format: date-time}}
        - {name: tenant, in: query, description: "Only what concerns this tenant, without any text that can name another.", schema: {type: string}}
        - {name: cluster, in: query, description: "Only this cluster, without an epoch suffix.", schema: {type: string}}
      responses:
        "200": {description: The report., content: {application/json: {schema: {$ref: "#/components/schemas/Report"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/limits:
    get:
      operationId: listLimits
      summary: The state of each limit across clusters, over all cells.
      x-role: read
      responses:
        "200": {description: One limit a line., content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/LimitStatus"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/usage:
    get:
      operationId: getUsage
      summary: Called by other cells, for the shares of this cell's clusters in the limits.
      x-role: read
      responses:
        "200": {description: Each cluster with its version and amounts., content: {application/json: {schema: {type: object}}}}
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
      summary: Replace the configuration of the cell, or of its whole fleet. It answers 409 if that has another revision and another configuration.
      x-role: admin
      parameters:
        - {name: revision, in: query, description: "The expected revision.", schema: {type: integer, minimum: 1, default: 1}}
        - {name: fleet, in: query, description: "Confirms that it replaces the different configurations of a fleet's cells.", schema: {type: boolean}}
        - {name: allow_deletion, in: query, description: "Confirms a retention setting that deletes most verdicts or alerts.", schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Config"}}
          application/yaml: {schema: {$ref: "#/components/schemas/Config"}}
      responses:
        "200": {$ref: "#/components/responses/Config"}
        default: {$ref: "#/components/responses/Error"}
  /v1/sign-in:
    get:
      operationId: beginSignIn
      summary: Begin a sign-in with the OpenID Connect provider.
      x-role: public
      security: []
      parameters:
        - {name: redirect_uri, in: query, description: "The address to which the provider sends the browser. Without it, the reply has only the issuer.", schema: {type: string}}
      responses:
        "200":
          description: The provider's page, and the state that the client keeps. It is empty without a provider.
          content: {application/json: {schema: {$ref: "#/components/schemas/SignIn"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createSession
      summary: Redeem the code of a sign-in, or a refresh token, for a bearer token.
      x-role: public
      security: []
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/SessionRequest"}}}
      responses:
        "200":
          description: The session.
          content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/changes:
    get:
      operationId: getChanges
      summary: The writes of administrators that this cell got, with their authors, oldest first.
      x-role: admin
      responses:
        "200":
          description: The newest 1,000 changes, or fewer if their text exceeds 2 MiB.
          content: {application/json: {schema: {$ref: "#/components/schemas/ChangeList"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/config/revision:
    get:
      operationId: getConfigRevision
      summary: The revision of the configuration. It is the same in every cell of a fleet.
      x-role: admin
      responses:
        "200":
          description: The revision.
          content: {application/json: {schema: {$ref: "#/components/schemas/ConfigRevision"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clusters/{name}/state:
    get:
      operationId: getClusterState
      summary: The cluster's present ledger, as an export without actions.
      x-role: admin
      parameters:
        - {name: name, in: path, required: true, description: A cluster without an epoch suffix., schema: {type: string}}
      responses:
        "200": {description: The export., content: {application/x-ndjson: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clusters/{cluster}/own-counters:
    get:
      operationId: getOwnCounters
      summary: The own counters that the cluster's agent evaluates.
      x-role: write
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
      responses:
        "200": {description: See docs/guides/own-counters.md., content: {application/json: {schema: {type: array, items: {type: object}}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/clusters/{name}:
    parameters:
      - {name: name, in: path, required: true, description: A cluster without an epoch suffix., schema: {type: string}}
    get:
      operationId: getCluster
      summary: The epochs, the generation and the size of a cluster.
      x-role: read
      responses:
        "200":
          description: The cluster.
          content: {application/json: {schema: {$ref: "#/components/schemas/ClusterDescription"}}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteCluster
      summary: Delete the ledger, the verdicts and the lease of a cluster. It answers 409 if the cluster has another generation.
      x-role: admin
      parameters:
        - {name: generation, in: query, required: true, schema: {type: integer, minimum: 0}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/clusters/{name}/stale-history:
    parameters:
      - {name: name, in: path, required: true, description: A cluster without an epoch suffix., schema: {type: string}}
    delete:
      operationId: deleteStaleHistory
      summary: Delete this cell's own history of a cluster that another cell owns. It never redirects, and answers 409 at the owner.
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/members/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    put:
      operationId: putMember
      summary: Add a node to the cell.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/membershipVersion"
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
      parameters:
        - $ref: "#/components/parameters/membershipVersion"
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/recovery/force:
    post:
      operationId: forceRecovery
      summary: Make this node stop waiting for its awaited peers. Acknowledged actions can be lost.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/revision"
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
      description: A node without quorum answers 503.
      x-role: any
      parameters:
        - {name: cluster, in: query, description: Limits `moves` to the record of this cluster., schema: {type: string}}
      responses:
        "200":
          description: The cell map.
          content: {application/json: {schema: {$ref: "#/components/schemas/CellMap"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells/{name}:
    put:
      operationId: changeCell
      summary: Add a cell, replace its servers, or take it one step through a drain.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/revision"
        - {name: name, in: path, required: true, schema: {type: string}}
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/CellChange"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/cells/{name}/alerts:
    get:
      operationId: getArchivedAlerts
      summary: The alerts of a removed cell. Only the directory's cell has them.
      x-role: read
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
        - {name: after, in: query, schema: {$ref: "#/components/schemas/Count"}}
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/rule"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/actor"
        - $ref: "#/components/parameters/since"
        - $ref: "#/components/parameters/until"
      responses:
        "200": {description: One line for each alert., content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Alert"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/pins:
    post:
      operationId: setPin
      summary: Add, replace or remove a pin.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/revision"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Pin"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet/balancing:
    put:
      operationId: setBalancing
      summary: Switch the automatic moves off overloaded cells on or off.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/revision"
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [enabled], properties: {enabled: {type: boolean}}}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fleet/plan:
    get:
      operationId: getPlan
      summary: The moves that would rebalance the fleet.
      x-role: admin
      responses:
        "200": {description: The plan., content: {application/json: {schema: {$ref: "#/components/schemas/Plan"}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/directory:
    get:
      operationId: getDirectory
      summary: Called by another cell, for this cell's copy of the directory.
      x-role: admin
      parameters:
        - {name: digest, in: query, schema: {type: string}}
      responses:
        "200": {description: The report of docs/internals/formats/moves.md., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: updateDirectory
      summary: Called by a cell, to register or to publish its records.
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/directory/sync:
    post:
      operationId: syncDirectory
      summary: Called by another cell, to make this one synchronize with the directory now.
      x-role: admin
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/directory/servers:
    post:
      operationId: announceDirectory
      summary: Called by the directory, to tell this cell its new servers. Any node certificate suffices if the body is signed.
      x-role: admin
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/directory/removed-cells/{name}:
    get:
      operationId: getRemovedCell
      summary: Called by the cell that has taken over the directory, for the alerts of a removed cell.
      x-role: admin
      parameters:
        - {name: name, in: path, required: true, schema: {type: string}}
      responses:
        "200": {description: The lines of docs/internals/formats/moves.md., content: {application/x-ndjson: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/directory/load:
    get:
      operationId: getLoad
      summary: Called by another cell, for the sizes of this cell's clusters.
      x-role: admin
      responses:
        "200": {description: The load of docs/internals/formats/moves.md., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves/{cluster}/history:
    get:
      operationId: getMoveHistory
      summary: Called by the target cell before a move.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
        - {name: generation, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: copied, in: query, description: The blocks that the target has already., schema: {type: string}}
      responses:
        "200": {description: The final verdicts of the cluster., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: copyMoveHistory
      summary: Called by the source cell before a move, to make this cell copy the final verdicts.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
      requestBody:
        required: true
        content: {application/json: {schema: {type: object}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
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
        - {name: Plimsoll-Feed-Skip-Expired, in: header, description: "As for /v1/alerts.", schema: {type: boolean}}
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
      parameters:
        - $ref: "#/components/parameters/revision"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MoveRequest"}}}
      responses:
        "200":
          description: The finished move.
          content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves/{cluster}:
    delete:
      operationId: cancelMove
      summary: Cancel the move of a cluster. It answers 409 once the move is decided.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/clusterInPath"
      responses:
        "200": {description: The cancellation., content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getMoveCluster
      summary: Called by the source cell before a move, for what this cell has of the cluster.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
      responses:
        "200": {description: The cluster state of docs/internals/formats/moves.md., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: acceptMove
      summary: Called by another cell. The target of the move prepares or commits it, and the source resumes it.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/Move"}}}
      responses:
        "200": {$ref: "#/components/responses/Empty"}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves/{cluster}/alerts:
    get:
      operationId: getMoveAlerts
      summary: Called by a restored cell.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
        - {name: generation, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: raised_in, in: query, required: true, schema: {type: string}}
      responses:
        "200": {description: The copies of the alerts that the cell `raised_in` has raised., content: {application/octet-stream: {}}}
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
        content: {application/json: {schema: {type: object, description: The hand_over command of docs/internals/formats/incidents.md.}}}
      responses:
        "200": {description: The records of the incidents., content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves/{cluster}/lease:
    get:
      operationId: getMoveLease
      summary: Called by the target cell of a move.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
        - {name: generation, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
      responses:
        "200": {description: The lease of the fenced cluster., content: {application/octet-stream: {}}}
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
        "200": {description: The state of the fenced cluster., content: {application/octet-stream: {}}}
        default: {$ref: "#/components/responses/Error"}
  /v1/moves/{cluster}/verdicts:
    get:
      operationId: getMoveVerdicts
      summary: Called by the target cell of a move.
      x-role: admin
      parameters:
        - $ref: "#/components/parameters/clusterInPath"
        - {name: generation, in: query, required: true, schema: {$ref: "#/components/schemas/Count"}}
        - {name: copied, in: query, description: The blocks that the target has already., schema: {type: string}}
      responses:
        "200": {description: The verdicts of the fenced cluster., content: {application/octet-stream: {}}}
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
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/anyRule"
      responses:
        "200": {$ref: "#/components/responses/HTML"}
        default: {$ref: "#/components/responses/Error"}
  /console/incidents:
    get:
      operationId: getConsoleIncidents
      summary: A part of the console's page. It is not a stable interface.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/anyRule"
        - $ref: "#/components/parameters/resolved"
        - {name: search, in: query, schema: {type: string}}
        - {name: offset, in: query, schema: {type: integer}}
      responses:
        "200": {$ref: "#/components/responses/HTML"}
        default: {$ref: "#/components/responses/Error"}
  /console/incidents/{id}:
    get:
      operationId: getConsoleIncident
      summary: A part of the console's page. It is not a stable interface.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/incidentID"
      responses:
        "200": {$ref: "#/components/responses/HTML"}
        default: {$ref: "#/components/responses/Error"}
  /console/findings:
    get:
      operationId: getConsoleFindings
      summary: A part of the console's page. It is not a stable interface.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/anyRule"
        - {name: after, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/HTML"}
        default: {$ref: "#/components/responses/Error"}
  /console/holders:
    get:
      operationId: getConsoleHolders
      summary: A part of the console's page. It is not a stable interface.
      x-role: read
      parameters:
        - {name: cluster, in: query, required: true, schema: {type: string}}
        - {name: at, in: query, required: true, schema: {type: string, format: date-time}}
        - {name: node, in: query, schema: {type: string}}
        - {name: pool, in: query, schema: {type: string}}
        - {name: device, in: query, schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/HTML"}
        default: {$ref: "#/components/responses/Error"}
  /console/silences:
    get:
      operationId: getConsoleSilences
      summary: A part of the console's page. It is not a stable interface.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/anyRule"
      responses:
        "200": {$ref: "#/components/responses/HTML"}
        default: {$ref: "#/components/responses/Error"}
  /console/alerts:
    get:
      operationId: getConsoleAlerts
      summary: A part of the console's page. It is not a stable interface.
      x-role: read
      parameters:
        - $ref: "#/components/parameters/clusterFilter"
        - $ref: "#/components/parameters/tenant"
        - $ref: "#/components/parameters/node"
        - $ref: "#/components/parameters/anyRule"
        - {name: before, in: query, schema: {type: integer}}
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
    incidentID: {name: id, in: path, required: true, schema: {type: string}, example: "eu-1:1042:counter-overcommit"}
    silenceID: {name: id, in: path, required: true, description: The client chooses it., schema: {type: string, pattern: "^[A-Za-z0-9_-]{1,64}$"}}
    revision:
      name: revision
      in: query
      description: The revision that the write replaces. With any other the reply is 409, and has the current one.
      schema: {type: integer, minimum: 1, default: 1}
    membershipVersion: {name: version, in: query, description: The expected membership_version., schema: {type: integer, minimum: 1, default: 1}}
    allowStale:
      name: allow_stale
      in: query
      description: Answer with what this node has, even if it cannot prove that to be complete.
      schema: {type: boolean}
    anyRule: {name: rule, in: query, description: "A Rule, or the rule of a finding or an incident.", schema: {type: string}}
    resolved: {name: resolved, in: query, description: Include recently resolved incidents., schema: {type: boolean}}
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
      description: The interval of keep-alives, 50ms or more. They stop while the node lacks proof from the last 300 ms that it is up to date.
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
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [ok]}
              instance: {type: string, description: "For /readyz in a fleet, a digest by which a restored cell recognizes its own nodes."}
              confirmed_cell: {type: string, description: "With instance, a digest of the cell's name, unless the cell awaits the directory."}

  schemas:
    Count: {type: integer, format: int64, minimum: 0}
    Time: {type: string, format: date-time}
    Strings: {type: array, items: {type: string}}
    StringMap: {type: object, additionalProperties: {type: string}}
    Name: {type: string, minLength: 1, maxLength: 512, description: At most 512 bytes of UTF-8.}
    Cluster: {type: string, pattern: "^[a-z0-9][a-z0-9._-]{0,62}(@[0-9]+)?$", example: eu-1}
    Amounts: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
    Severity: {type: string, enum: [critical, warning]}
    State: {type: string, enum: [current, unchecked]}
    Phase: {type: string, enum: [recovering, rebuilding, catching-up, repairing, serving]}
    Reason:
      type: string
      enum: [no-quorum, catching-up, disputed, superseded, ledger-limit, needs-snapshot, gap, behind, source-behind, source-silent, findings-uncounted, moving, cell-unreachable, awaiting-directory, directory-unreachable, replaced]
    Rule: {type: string, description: "The name of a rule in docs/reference/rules.md, such as counter-overcommit. Releases add rules."}
    Config: {type: object, description: See docs/reference/configuration.md.}
    LimitStatus:
      type: object
      required: [name, state, limit, unit]
      properties:
        name: {type: string}
        state: {type: string, enum: [within, exceeded, unchecked]}
        limit: {$ref: "#/components/schemas/Count"}
        unit: {type: string}
        unchecked: {type: array, items: {type: string}, description: The clusters and cells whose shares are unknown.}
        tenants: {type: array, items: {$ref: "#/components/schemas/TenantUsage"}}
    TenantUsage:
      type: object
      required: [tenant, used, shares]
      properties:
        tenant: {type: string}
        used: {$ref: "#/components/schemas/Count"}
        shares: {type: array, items: {$ref: "#/components/schemas/ClusterShare"}}
    ClusterShare:
      type: object
      required: [cluster, version, amount]
      properties:
        cluster: {$ref: "#/components/schemas/Cluster"}
        version: {$ref: "#/components/schemas/Count"}
        amount: {$ref: "#/components/schemas/Count"}
    SignIn: {type: object, properties: {issuer: {type: string}, url: {type: string}, state: {type: string}, verifier: {type: string}}}
    SessionRequest: {type: object, properties: {code: {type: string}, verifier: {type: string}, redirect_uri: {type: string}, refresh_token: {type: string}}}
    Session:
      type: object
      required: [token, name, role, expires]
      properties: {token: {type: string}, refresh_token: {type: string}, name: {type: string}, role: {type: string}, expires: {type: string, format: date-time}}
    ChangeList: {type: object, required: [changes], properties: {changes: {type: array, items: {$ref: "#/components/schemas/Change"}}}}
    Change:
      type: object
      required: [id, at, request, outcome]
      properties:
        id: {type: string}
        at: {type: string, format: date-time}
        by: {type: string, description: The name of the token or of the user.}
        request: {type: string, description: The method and the target.}
        details: {type: string, description: "The difference that a configuration makes, or the body of any other request."}
        outcome: {type: string, enum: [applied, refused, unknown]}
    ConfigRevision: {type: object, required: [revision], properties: {revision: {$ref: "#/components/schemas/Count"}}}
    ClusterDescription:
      type: object
      required: [name, generation, epochs, ledger_bytes, reserved_bytes]
      properties:
        name: {$ref: "#/components/schemas/Cluster"}
        generation: {$ref: "#/components/schemas/Count"}
        epochs: {type: array, items: {$ref: "#/components/schemas/Cluster"}}
        identity: {type: string, description: The first identity that a source has stated.}
        ledger_bytes: {$ref: "#/components/schemas/Count"}
        reserved_bytes: {$ref: "#/components/schemas/Count"}

    Action:
      description: |
        An action has exactly one body: a property of ChangeBody, snapshot, transaction or heartbeat. The server
        also accepts lowerCamelCase names, integers as decimal strings, and null for an absent field.
      allOf:
        - $ref: "#/components/schemas/ChangeBody"
        - type: object
          required: [cluster, version]
          properties:
            cluster: {$ref: "#/components/schemas/Cluster"}
            version: {$ref: "#/components/schemas/Count"}
            prev_version: {$ref: "#/components/schemas/Count"}
            time: {$ref: "#/components/schemas/Time"}
            actor: {type: string}
            actor_inferred: {type: boolean}
            replayed: {type: boolean, description: "The source learned of the commit late, so time is only an upper bound."}
            tenant: {type: string}
            snapshot:
              type: object
              properties:
                part: {type: integer, default: 0}
                parts: {type: integer, default: 1}
                objects: {type: array, items: {$ref: "#/components/schemas/ObjectBody"}}
                coverage: {type: array, items: {$ref: "#/components/schemas/CoverageGap"}}
                identity: {type: string}
                omitted_sources: {$ref: "#/components/schemas/Strings"}
                upload: {type: string, description: "Equal in all parts, and different for other parts of the same version."}
            transaction:
              type: object
              properties:
                part: {type: integer, default: 0}
                parts: {type: integer, default: 1}
                changes: {type: array, items: {$ref: "#/components/schemas/ChangeBody"}}
                upload: {type: string, description: As in a snapshot.}
            heartbeat:
              type: object
              properties:
                identity: {type: string}
    ChangeBody:
      allOf:
        - $ref: "#/components/schemas/ObjectBody"
        - type: object
          properties:
            delete_namespace: {$ref: "#/components/schemas/Deletion"}
            delete_node: {$ref: "#/components/schemas/Deletion"}
            delete_pool: {$ref: "#/components/schemas/Deletion"}
            delete_policy:
              type: object
              required: [namespace, name]
              properties: {namespace: {$ref: "#/components/schemas/Name"}, name: {$ref: "#/components/schemas/Name"}}
            release: {type: object, required: [claim], properties: {claim: {$ref: "#/components/schemas/Name"}}}
            unbind: {type: object, required: [pod], properties: {pod: {$ref: "#/components/schemas/Name"}}}
            delete_counter:
              type: object
              required: [family, name]
              properties:
                family: {$ref: "#/components/schemas/Family"}
                name: {$ref: "#/components/schemas/Name"}
            delete_charges:
              type: object
              required: [holder]
              properties:
                holder: {$ref: "#/components/schemas/Name"}
            delete_role_binding:
              type: object
              required: [name]
              properties:
                namespace: {type: string}
                name: {$ref: "#/components/schemas/Name"}
            put_coverage:
              type: object
              properties:
                gaps: {type: array, items: {$ref: "#/components/schemas/CoverageGap"}}
            reject:
              type: object
              required: [pod, namespace, node, resource]
              properties:
                pod: {$ref: "#/components/schemas/Name"}
                namespace: {$ref: "#/components/schemas/Name"}
                name: {type: string}
                node: {$ref: "#/components/schemas/Name"}
                resource: {$ref: "#/components/schemas/Name"}
    Family:
      type: string
      enum: [device, fraction, quota, queue, cohort, host-port, address, virtual-function, volume, device-id, fabric, route, stranded]
    Charge:
      type: object
      required: [family, counter]
      properties:
        family: {$ref: "#/components/schemas/Family"}
        counter: {$ref: "#/components/schemas/Name"}
        amounts: {$ref: "#/components/schemas/Amounts"}
        shared: {type: boolean}
        erases: {type: boolean}
        erasure_uncertain: {type: boolean}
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
            system: {type: boolean}
            adoptable: {type: boolean}
        put_node:
          type: object
          required: [name]
          properties:
            name: {$ref: "#/components/schemas/Name"}
            tenant: {type: string}
            capacity: {$ref: "#/components/schemas/Amounts"}
            labels: {$ref: "#/components/schemas/StringMap"}
            units: {$ref: "#/components/schemas/StringMap"}
            uid: {type: string}
            retained: {$ref: "#/components/schemas/Strings"}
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
                  uuid: {type: string}
                  parent_uuid: {type: string}
            retain: {type: boolean}
            incomplete: {type: boolean}
            partial: {type: boolean}
            dropped_counters: {$ref: "#/components/schemas/Strings"}
            dropped_devices: {$ref: "#/components/schemas/Strings"}
            continued: {type: boolean}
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
                  exclusive: {type: boolean}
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
            ungranted: {type: boolean}
            existing: {type: boolean}
            infrastructure: {type: boolean}
            ingress: {type: string, enum: [open, closed]}
            workload: {type: string}
            host_access: {$ref: "#/components/schemas/Strings"}
            tentative: {type: boolean}
            unreported: {type: boolean}
            uncharged_requests: {$ref: "#/components/schemas/Amounts"}
        put_counter:
          type: object
          required: [family, name]
          properties:
            family: {$ref: "#/components/schemas/Family"}
            name: {$ref: "#/components/schemas/Name"}
            parent: {type: string}
            node: {type: string}
            limits: {$ref: "#/components/schemas/Amounts"}
            lend_limits: {$ref: "#/components/schemas/Amounts"}
            borrow_limits: {$ref: "#/components/schemas/Amounts"}
            source: {type: string}
            unhealthy: {type: boolean}
            uid: {type: string}
            units: {$ref: "#/components/schemas/StringMap"}
        put_charges:
          type: object
          required: [holder]
          properties:
            holder: {$ref: "#/components/schemas/Name"}
            namespace: {type: string}
            name: {type: string}
            charges: {type: array, items: {$ref: "#/components/schemas/Charge"}}
            draws_from: {type: string}
            pod: {type: string}
            record: {type: string}
            former_record: {type: string}
            source: {type: string}
            existing: {type: boolean}
            admitted: {type: boolean}
        put_role_binding:
          type: object
          required: [name]
          properties:
            namespace: {type: string}
            name: {$ref: "#/components/schemas/Name"}
            role: {type: string}
            subject_namespaces: {$ref: "#/components/schemas/Strings"}
            all_namespaces: {type: boolean}
            permissions: {$ref: "#/components/schemas/Strings"}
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

    Watermark:
      type: object
      required: [pending, archived]
      properties:
        grant: {type: string, description: The Plimsoll-Grant of the instance. It is absent if that does not accept actions.}
        pending: {type: integer, format: int64, description: It is 0 if the cell has no archive.}
        archived: {type: integer, format: int64}

    ArchiveStatus:
      type: object
      required: [timeline]
      properties:
        timeline: {type: string, description: The directory of this instance below archive.url.}
        archived_until: {type: string, format: date-time, description: Every action that was acknowledged before this time is in the archive.}
        checkpoint_time: {type: string, format: date-time, description: The time of the newest archived checkpoint.}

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
        revision: {type: integer, description: "The current revision, if a write has expected another."}
        outcome_unknown: {type: boolean, description: "An operator's write may be in the log, and can still take effect."}
        refused_clusters: {type: array, items: {type: string}, description: "With 429, the clusters that were refused. The actions of all others are then durable."}
        cell_map: {$ref: "#/components/schemas/CellMap"}
    Lease:
      type: object
      properties:
        generation: {$ref: "#/components/schemas/Count"}
        holder: {type: string, maxLength: 1024}
        cursor: {type: string, maxLength: 4096}
        note: {type: string, maxLength: 1024, description: "What the holder says about itself. The status shows it as source_note."}
        deleted_epoch: {type: integer, minimum: 0, description: "In a reply, the highest epoch of the cluster that was deleted. The cell accepts only later ones."}
    AuditReport:
      type: object
      description: At most 32 writes and deletions together. No string exceeds 512 bytes.
      properties:
        is_receiving: {type: boolean, description: The audit stream has just delivered an event of any kind.}
        writes: {type: array, items: {$ref: "#/components/schemas/ForeignWrite"}}
        deletions: {type: array, items: {$ref: "#/components/schemas/AuditedVersion"}}
        receiver: {$ref: "#/components/schemas/AuditReceiverState"}
    AuditReceiverState:
      type: object
      description: One process that receives the stream. It replaces is_receiving once a reply has had accepts_receiver, and is sent at least every 20 s.
      required: [id]
      properties:
        id: {type: string, description: Differs for each process.}
        reception: {$ref: "#/components/schemas/AuditReception"}
        pending_count: {type: integer, minimum: 0, description: The suspected writes that only its memory holds.}
        dropped_count: {type: integer, minimum: 0, description: The suspected writes that it has discarded since its start.}
        is_stopping: {type: boolean}
    AuditReception:
      type: object
      description: The newest run of batches that were at most 80 s apart.
      required: [start_age_ms, end_age_ms]
      properties:
        start_age_ms: {$ref: "#/components/schemas/Count"}
        end_age_ms: {$ref: "#/components/schemas/Count"}
    ForeignWrite:
      type: object
      required: [id, time, user, tenant, namespace, request]
      properties:
        id: {type: string, description: The same in each report of one write.}
        time: {type: string, format: date-time}
        user: {type: string}
        tenant: {type: string, description: The tenant of the user.}
        namespace: {type: string}
        owner: {type: string, description: The tenant of the namespace. Absent for the platform.}
        request: {type: string}
    AuditedVersion:
      type: object
      required: [version, user]
      properties:
        version: {$ref: "#/components/schemas/Count"}
        user: {type: string}
    AuditReply:
      type: object
      required: [checked_version]
      properties:
        checked_version: {$ref: "#/components/schemas/Count", description: Deletions after this version were ignored. Send them again later.}
        accepts_receiver: {type: boolean}
    AuditedDeletion:
      type: object
      required: [alert_id, user]
      properties:
        alert_id: {type: string}
        user: {type: string}
    Verdict:
      type: object
      required: [id, verdict]
      properties:
        id: {type: string}
        verdict: {type: string, enum: [safe, violation, unchecked]}
        rules: {type: array, items: {$ref: "#/components/schemas/Rule"}}
    HolderList:
      type: object
      required: [cluster, version, followed_version, holders]
      properties:
        cluster: {$ref: "#/components/schemas/Cluster"}
        version: {type: integer, format: int64, description: The last action that the ledger had applied.}
        time: {type: string, format: date-time, description: "The time that was asked for, or that of version."}
        followed_version: {type: integer, format: int64, description: A holder without end_version has lasted at least until this version.}
        gaps: {type: array, items: {$ref: "#/components/schemas/HistoryGap"}}
        holders: {type: array, items: {$ref: "#/components/schemas/Holding"}}
    Holding:
      type: object
      required: [namespace, start_version]
      properties:
        pod: {type: string}
        claim: {type: string}
        namespace: {type: string}
        name: {type: string}
        tenant: {type: string}
        node: {type: string}
        requests: {type: object, additionalProperties: {type: integer, format: int64}}
        units: {type: object, additionalProperties: {type: string}}
        devices:
          type: array
          description: The entries of a claim that match the filter.
          items:
            type: object
            required: [pool, device, hold, start_version]
            properties:
              pool: {type: string}
              device: {type: string}
              node: {type: string}
              hold: {type: string, enum: [exclusive, share, pending, admin]}
              consumes: {type: object, description: The frozen charge on the pool's counters., additionalProperties: {type: integer, format: int64}}
              amounts: {type: object, description: The charge of a share on its device., additionalProperties: {type: integer, format: int64}}
              units: {type: object, additionalProperties: {type: string}}
              start_version: {type: integer, format: int64}
        start_version: {type: integer, format: int64, description: It is 0 for an earlier epoch.}
        start_time: {type: string, format: date-time, description: It is absent if the replay began after start_version.}
        end_version: {type: integer, format: int64}
        end_cluster: {type: string, description: "The epoch of end_version, if that is a later one."}
        end_time: {type: string, format: date-time}
        units_unknown: {type: boolean, description: "The cluster has no known node, so nothing states the units of requests."}
        uncertain: {type: boolean, description: The holder's interval touches one of gaps.}
    HistoryGap:
      type: object
      description: A period in which the ledger may have lacked changes.
      required: [reason]
      properties:
        cluster: {$ref: "#/components/schemas/Cluster"}
        cell: {type: string, description: "Only the Go client sets it, for the reason removed-cell."}
        reason: {type: string, enum: [lost-window, delayed, needs-snapshot, retired, moved, unobserved, silent, unchecked-actions, unarchived, uncovered-claims, uncovered-pods, removed-cell]}
        from: {type: integer, format: int64}
        to: {type: integer, format: int64}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
    UsageReport:
      type: object
      required: [tenant, since, until, rows]
      properties:
        tenant: {type: string}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        oldest_time: {type: string, format: date-time, description: The start of the node's history. It is after since only if the cell has no earlier past.}
        clusters: {type: array, items: {$ref: "#/components/schemas/Cluster"}, description: "The clusters that were counted during the time, also those without a row."}
        rows:
          type: array
          items:
            type: object
            required: [cluster, kind, resource, unit, hours]
            properties:
              cluster: {$ref: "#/components/schemas/Cluster"}
              kind: {type: string, enum: [request, device, counter, share]}
              resource: {type: string}
              unit: {type: string, enum: [count, bytes, unknown]}
              hours: {type: number}
              uncertain: {type: boolean}
        gaps: {type: array, items: {$ref: "#/components/schemas/HistoryGap"}}
    Report:
      type: object
      required: [since, until, rules]
      properties:
        tenant: {type: string}
        since: {type: string, format: date-time}
        until: {type: string, format: date-time}
        oldest_time: {type: string, format: date-time, description: As in UsageReport.}
        clusters: {type: array, items: {$ref: "#/components/schemas/Cluster"}}
        rules:
          type: array
          items:
            type: object
            required: [cluster, rule, checked_seconds, violation_count]
            properties:
              cluster: {$ref: "#/components/schemas/Cluster"}
              rule: {type: string, description: "In the report of a tenant, own stands for all own rules."}
              checked_seconds: {type: number}
              violation_count: {type: integer, format: int64}
        gaps: {type: array, items: {$ref: "#/components/schemas/HistoryGap"}}
        rule_periods:
          type: array
          items:
            type: object
            description: A time in which a rule was not fully in force. The report of a tenant has no reason, actor and subject.
            required: [cluster, rule, state, since, until]
            properties:
              cluster: {$ref: "#/components/schemas/Cluster"}
              rule: {type: string}
              state: {type: string, enum: ["off", uncovered, partly-covered, excepted]}
              since: {type: string, format: date-time}
              until: {type: string, format: date-time}
              reason: {type: string}
              actor: {type: string}
              subject: {$ref: "#/components/schemas/Evidence/properties/subject"}
        violations:
          type: array
          description: The first 100,000. The report of a tenant has no summary and actor, and no other tenant.
          items:
            type: object
            required: [id, time, rule, severity]
            properties:
              id: {type: string}
              time: {type: string, format: date-time}
              rule: {type: string}
              severity: {type: string, enum: [critical, warning]}
              summary: {type: string}
              actor: {type: string}
              tenant: {type: string}
              tenants: {type: array, items: {type: string}}
        omitted_violation_count: {type: integer, format: int64}
    Window:
      type: object
      required: [result]
      properties:
        result: {type: string, enum: [clear, violations, unchecked]}
        disabled_rules: {type: array, items: {type: string}, description: "The rules that were off at some version of the window."}
        disabled_rules_incomplete: {type: boolean, description: "Further rules may have been off, because release 0.2.0 or earlier evaluated a part of the window."}

    Alert:
      type: object
      required: [seq, id, cluster, version, rules, severity, summary, kind, evidence]
      properties:
        seq: {$ref: "#/components/schemas/Count"}
        generation: {type: integer, description: Differs for each new cell and after each restore or data loss. Absent in a feed that release 0.1.0 started.}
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
        deleted_by: {type: string, description: "The user who requested the deletion, from an audit stream. Only GET /v1/alerts/{id} has it."}
        tenant: {type: string}
        kind: {type: string, description: The action's body key.}
        first_snapshot: {type: boolean}
        first_raised_in: {type: string, description: The cell that had an alert of this action before a restore. The fleet's feed has only that one.}
        evidence: {type: array, items: {$ref: "#/components/schemas/Evidence"}}
        omitted_evidence_count: {type: integer}
        omitted_evidence:
          type: array
          items:
            type: object
            required: [rule, count]
            properties:
              rule: {type: string}
              count: {type: integer}
              condition: {type: string, description: Clears when the conditions of all these subjects have.}
              nodes: {type: array, items: {type: string}, description: "The nodes of the rule's subjects that its evidence does not name."}
              tenants: {type: array, items: {type: string}, description: "The tenants that these subjects affect. Absent before feature version 4."}
              affects_no_tenant: {type: boolean, description: These subjects affect no tenant.}
        tenants: {type: array, items: {type: string}, description: "Every affected tenant."}
        complete_lists: {type: boolean, description: "Set if a list has at least 1,000 tenants or 256 nodes, and none is truncated. Without it, a list of that length may omit the later names."}
    Evidence:
      type: object
      required: [rule, subject, summary]
      properties:
        rule: {type: string, description: "A Rule or, in a finding, inventory-drift, capacity-withdrawn or allocation-stranded."}
        condition: {type: string, description: The key of the lasting condition. An event has none.}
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
            family: {type: string}
            resource: {type: string}
            workload: {type: string}
            role_binding: {type: string}
        summary: {type: string}
        change: {type: string}
        node: {type: string}
        nodes: {type: array, items: {type: string}, description: "The nodes, if several are involved."}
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
        uncertainty:
          type: object
          description: Present if the input also fits a history in which the subject breaks no rule.
          required: [reason, if_safe, if_violated]
          properties:
            reason: {type: string}
            if_safe: {type: string}
            if_violated: {type: string}
    Holder:
      type: object
      required: [charge, version]
      properties:
        holder: {type: string}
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
            excepted: {type: boolean, description: An exception that is in force covers the condition.}
    FindingLine:
      allOf:
        - $ref: "#/components/schemas/Evidence"
        - $ref: "#/components/schemas/Finding/allOf/1"
        - type: object
          properties:
            next: {type: string, description: In the last line of a page after which more findings may follow.}
    Incident:
      type: object
      required: [id, cluster, rule, severity, summary, alert_count, opened_at, updated_at]
      properties:
        id: {type: string}
        cluster: {type: string, description: Empty for a group and for an incident about the cell.}
        rule:
          type: string
          description: A Rule, archive-behind, cell-unreachable, cluster-unchecked, data-loss, existing-conditions, fleet-limit-exceeded, ledger-stopped, notifications-dropped, window-disputed or window-lost.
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
        resolution: {type: string, enum: [cleared, closed, retired, moved]}
        muted: {type: boolean}
        deletions: {type: array, items: {$ref: "#/components/schemas/AuditedDeletion"}}
        group: {type: string, description: "The ID of the group that pages for this incident, if there is one."}
        clusters: {type: array, items: {type: string}, description: "In a group, the clusters in which it has had a member."}
        member_count: {type: integer, description: "In a group, the number of its open members."}
        storm: {type: boolean}
        tenants: {$ref: "#/components/schemas/Strings"}
        active_count: {type: integer, description: The number of its conditions that still stand.}
        unchecked_after_version: {type: integer, description: Set in an open incident while its cluster is unchecked. What stands is known only up to this version.}
        subjects:
          type: array
          description: The first 16, the active ones first.
          items:
            type: object
            required: [rule, summary]
            properties:
              rule: {type: string}
              subject: {$ref: "#/components/schemas/Evidence/properties/subject"}
              node: {type: string}
              condition: {type: string}
              summary: {type: string}
              active: {type: boolean}
        acknowledged: {$ref: "#/components/schemas/OperatorNote"}
        closed: {$ref: "#/components/schemas/OperatorNote"}
    OperatorNote:
      type: object
      required: [at]
      properties:
        by: {type: string, description: The name of the token.}
        at: {$ref: "#/components/schemas/Time"}
        comment: {type: string}
    IncidentChange:
      type: object
      properties:
        comment: {type: string, maxLength: 1024}
    IncidentFilter:
      type: object
      properties:
        cluster: {type: string}
        tenant: {type: string}
        node: {type: string}
        rule: {type: string}
    SilenceRequest:
      description: It needs at least one field of the filter.
      allOf:
        - $ref: "#/components/schemas/IncidentFilter"
        - type: object
          required: [duration, comment]
          properties:
            duration: {type: string, description: Up to 30d., example: 90m}
            comment: {type: string, maxLength: 1024}
    Silence:
      allOf:
        - $ref: "#/components/schemas/IncidentFilter"
        - type: object
          required: [id, end, created]
          properties:
            id: {type: string}
            copy_of: {type: string, description: The ID of another cell's silence of all its clusters. This silence ends when that one does.}
            clusters: {type: array, items: {type: string}, description: The moved clusters to which a copy applies.}
            end: {$ref: "#/components/schemas/Time"}
            created: {$ref: "#/components/schemas/OperatorNote"}
            expired: {$ref: "#/components/schemas/OperatorNote"}
            warning: {type: string, description: The cell has no such tenant or node. Only the reply to a PUT has it.}

    Status:
      type: object
      required: [node, quorum, ready, clusters]
      properties:
        node: {type: string}
        cell: {type: string}
        behind_shards: {type: array, items: {type: integer}, description: The action logs whose new clusters the list can omit.}
        recently_restored: {type: boolean, description: The cell has an archive and was restored less than 30 s ago. Sources may still resend a cluster that it lacks.}
        awaits_directory: {type: boolean, description: The cell is new or restored and acknowledges nothing yet.}
        lags_directory: {type: boolean, description: The cell has not synchronized with the directory for 5 s.}
        replaced: {type: boolean, description: A later instance of the cell has replaced this one.}
        remote_cluster_count: {type: integer, description: "For a read token with tenants or clusters, and without the parameter cluster: the clusters in its scope that are moving or in another cell."}
        archive: {$ref: "#/components/schemas/ArchiveStatus"}
        quorum: {type: boolean}
        ready: {type: boolean}
        clusters: {type: array, items: {$ref: "#/components/schemas/ClusterStatus"}}
        phase: {$ref: "#/components/schemas/Phase"}
        awaited_peers: {$ref: "#/components/schemas/Strings"}
        recovery_revision: {type: integer, description: "The `revision` with which a forced recovery ends this wait, and no other."}
        waits:
          type: array
          description: Nodes that have been unable to take part in the cell for over a second
          items:
            type: object
            properties:
              node: {type: string}
              reason: {type: string, enum: [formation, unproven-disk, vote-floor, lost-writes]}
              peers: {$ref: "#/components/schemas/Strings"}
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
              feature_version: {type: integer, description: The highest feature version that the member supports.}
              utilization: {type: number, description: "The share of its cores that the member has used or waited for in about the last 10 s, from 0 to 1."}
              missing_secret: {type: string, description: A secret of the receivers that the member cannot read.}
              cut_off: {type: boolean, description: The member has had no quorum for a second in which the answering node had one.}
              phase: {$ref: "#/components/schemas/Phase"}
        membership_version: {type: integer}
        membership_changing: {type: boolean}
        removed: {type: boolean, description: The node knows that it has been removed from its cell.}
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
        memory:
          type: object
          properties:
            ledger_bytes: {$ref: "#/components/schemas/Count"}
            reserved_bytes: {$ref: "#/components/schemas/Count"}
            limit_bytes: {$ref: "#/components/schemas/Count"}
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
        archived_version: {type: integer, format: int64, description: The version up to which the archive has the actions and their verdicts.}
        lost_window_count: {type: integer, format: int64, description: All lost windows. lost_windows has only the newest.}
        reattached: {type: boolean, description: "A restore had lost the cluster, so its first lost window is not from before its attachment."}
        uncovered_windows: {$ref: "#/components/schemas/ClusterStatus/properties/lost_windows"}
        coverage_lost: {type: boolean, description: The source still lacks the coverage of a rule that it had.}
        has_audit_outage: {type: boolean, description: "The audit stream has stopped, or was interrupted within the last day."}
        disputed_windows: {$ref: "#/components/schemas/ClusterStatus/properties/lost_windows"}
        findings:
          type: array
          items:
            type: object
            required: [rule, severity, count]
            properties:
              rule: {type: string}
              severity: {$ref: "#/components/schemas/Severity"}
              count: {type: integer}
              excepted_count: {type: integer, description: Those of count that an exception covers.}
              unsuppressed_count: {type: integer, description: Those of excepted_count that have been reported already or are routine. The end of their exception activates nothing.}
        open_incident_count: {type: integer}
        ledger_over_limit: {type: boolean}
        source_note: {type: string, description: "The note in the cluster's lease, such as why its agent's revision proof is not in use."}
        needs_snapshot: {type: boolean}
        source_faults:
          type: array
          items:
            type: object
            properties:
              version: {$ref: "#/components/schemas/Count"}
              kind: {type: string, enum: [skipped-version, conflicting-duplicate, stale-prev-version, retracted-version]}
        coverage: {type: array, items: {$ref: "#/components/schemas/CoverageGap"}}
        expired_up_to_version: {type: integer, format: int64}
        windows_expired_up_to_version: {type: integer, format: int64}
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
              shared: {type: boolean}
              state: {type: string, enum: [draining, closed, removed]}
        revision: {$ref: "#/components/schemas/Count"}
        term: {$ref: "#/components/schemas/Count"}
        directory: {type: string}
        former_directories: {$ref: "#/components/schemas/Strings"}
        balancing: {type: boolean, description: The directory moves clusters off overloaded cells.}
        pins: {type: object, additionalProperties: {type: string}}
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
        cancelled: {type: boolean}
        lost: {type: boolean}
        deleted: {type: boolean}
        recreated: {type: boolean}
        deleted_epoch: {type: integer}
    CellChange:
      type: object
      properties:
        servers: {$ref: "#/components/schemas/Strings"}
        dedicated: {type: boolean}
        state: {type: string, enum: [draining, closed, removed]}
        initializes: {type: boolean, description: Create the directory of a new fleet. The name must be that of its cell.}
        confirmed_cells: {$ref: "#/components/schemas/Strings"}
        drained_cells: {$ref: "#/components/schemas/Strings"}
        replaces_directory: {type: string, description: The lost cell whose directory the answering cell takes over.}
    Pin:
      type: object
      required: [pattern]
      properties:
        pattern: {type: string, description: "A cluster name without an epoch, or a prefix and *."}
        cell: {type: string, description: Without it the pin is removed.}
    Plan:
      type: object
      required: [cells, moves]
      properties:
        cells:
          type: array
          items:
            type: object
            properties:
              cell: {type: string}
              cluster_count: {type: integer}
              load: {type: number}
              planned_load: {type: number}
        moves:
          type: array
          items:
            type: object
            properties:
              cluster: {type: string}
              from: {type: string}
              to: {type: string, description: Empty if no cell can take the cluster.}
              refusal: {type: string, description: Why no cell can.}
              reason: {type: string, enum: [pin, drain, load]}
              memory_bytes: {$ref: "#/components/schemas/Count"}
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
              warnings: {type: array, items: {type: string}}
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
