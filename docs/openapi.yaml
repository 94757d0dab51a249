openapi: 3.1.0
info:
  title: Domicile HTTP API
  version: "1"
  description: >-
    Every node serves this API for any customer of its jurisdiction, and responds within 5 s.
    Every GET also accepts HEAD. Input that the node cannot honor is invalid_argument: an unknown, duplicate or null
    field, an unknown query parameter, a body where none is defined, or a header such as Range.
    A request that a browser sends for a page of another origin is permission_denied.
servers:
  - url: https://{host}:{port}
    variables:
      host: {default: 127.0.0.1}
      port: {default: "7101"}
security:
  - certificate: []
paths:
  /v1/customers:
    get:
      operationId: list_customers
      summary: List one page of this jurisdiction's customers in digest order
      description: >-
        The pages have each customer who resides here throughout the listing exactly once.
        A page can be short or empty without being the last.
      x-role: feed
      parameters:
        - $ref: "#/components/parameters/ListCursor"
        - $ref: "#/components/parameters/ListLimit"
        - $ref: "#/components/parameters/Slice"
        - $ref: "#/components/parameters/Quarantined"
      responses:
        "200": {$ref: "#/components/responses/CustomerPage"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
  /v1/customers/{id}:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    put:
      operationId: create_customer
      summary: Create a customer in its issuing jurisdiction
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Home"}
      responses:
        "201": {$ref: "#/components/responses/Placement"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "409": {$ref: "#/components/responses/Error409"}
        "413": {$ref: "#/components/responses/Error413"}
        "422": {$ref: "#/components/responses/Error422"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
    get:
      operationId: get_customer
      x-role: reader or operator
      summary: Find where a customer resides
      description: This request looks abroad. If it cannot, the 503 carries the newest hint.
      parameters:
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200": {$ref: "#/components/responses/Placement"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
    delete:
      operationId: erase_customer
      summary: Erase a customer
      description: A move without a destination. The id is never reused.
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/CustomerId" # Repeated, so that generated methods take it first.
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/ExpectedEpoch"
      responses:
        "202": {$ref: "#/components/responses/Move"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "409": {$ref: "#/components/responses/Error409"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "428": {$ref: "#/components/responses/Error428"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/records:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    get:
      operationId: scan
      x-role: reader
      summary: Read one page of records in key order
      parameters:
        - $ref: "#/components/parameters/Prefix"
        - $ref: "#/components/parameters/Limit"
        - $ref: "#/components/parameters/Reverse"
        - $ref: "#/components/parameters/KeysOnly"
        - $ref: "#/components/parameters/Cursor"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/KeepHome"
      responses:
        "200": {$ref: "#/components/responses/ScanPage"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/records/{key}:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
      - $ref: "#/components/parameters/RecordKey"
    put:
      operationId: put_record
      summary: Write a record
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/KeepHome"
        - $ref: "#/components/parameters/TimeToLive"
      requestBody:
        required: true
        description: The value, at most 4 MiB.
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200": {$ref: "#/components/responses/Version"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
    get:
      operationId: get_record
      x-role: reader
      summary: Read a record
      parameters:
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/ReadIfMatch"
        - $ref: "#/components/parameters/ReadIfNoneMatch"
        - $ref: "#/components/parameters/KeepHome"
      responses:
        "200": {$ref: "#/components/responses/Value"}
        "304": {$ref: "#/components/responses/NotModified"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
    delete:
      operationId: delete_record
      summary: Delete a record
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/IfMatch"
        - $ref: "#/components/parameters/IfNoneMatch"
        - $ref: "#/components/parameters/KeepHome"
      responses:
        "204": {$ref: "#/components/responses/Deleted"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/transactions:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    post:
      operationId: transact
      x-role: reader
      summary: Apply all operations or none
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/KeepHome"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Transaction"}
      responses:
        "200": {$ref: "#/components/responses/TransactionResult"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/transactions:
    post:
      operationId: transact_across
      summary: Apply the operations of 2 to 8 customers of this jurisdiction, or none
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/KeepHome"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Parts"}
      responses:
        "200": {$ref: "#/components/responses/PartResults"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/batch:
    post:
      operationId: run_batch
      x-role: reader
      summary: Run up to 128 independent calls concurrently. Each write needs the role app.
      parameters:
        - $ref: "#/components/parameters/Consistency"
        - $ref: "#/components/parameters/KeepHome"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Batch"}
      responses:
        "200": {$ref: "#/components/responses/Outcomes"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/rehome:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    post:
      operationId: rehome
      x-role: app or operator
      summary: Change the home region inside the jurisdiction
      parameters:
        - $ref: "#/components/parameters/CustomerId" # Repeated, so that generated methods take it first.
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/ExpectedEpoch"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Rehome"}
      responses:
        "200": {$ref: "#/components/responses/Placement"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "409": {$ref: "#/components/responses/Error409"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "428": {$ref: "#/components/responses/Error428"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/moves:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    post:
      operationId: start_move
      summary: Move a customer to another jurisdiction
      description: Repeating the request with its idempotency key returns the first result.
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/CustomerId" # Repeated, so that generated methods take it first.
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/ExpectedEpoch"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Home"}
      responses:
        "202": {$ref: "#/components/responses/Move"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "409": {$ref: "#/components/responses/Error409"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "428": {$ref: "#/components/responses/Error428"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/moves/{move_id}:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
      - $ref: "#/components/parameters/MoveId"
    get:
      operationId: get_move
      summary: Read a move at its source
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/Consistency"
      responses:
        "200": {$ref: "#/components/responses/Move"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/moves/{move_id}/abort:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
      - $ref: "#/components/parameters/MoveId"
    post:
      operationId: abort_move
      summary: Abort a move before it commits
      x-role: operator
      responses:
        "202": {$ref: "#/components/responses/Move"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/release:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    post:
      operationId: release_customer
      summary: End a quarantine, and serve the customer's records as they are
      x-role: operator
      responses:
        "200": {$ref: "#/components/responses/Placement"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/duplicate:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    delete:
      operationId: erase_duplicate
      summary: Erase the records that this jurisdiction has quarantined as duplicate_id; the customer stays at its home
      x-role: operator
      responses:
        "204": {description: The duplicate is erased.}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/purge:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    post:
      operationId: purge_customer
      summary: Erase a customer's deleted and overwritten records
      description: The customer stays. The result is a move whose destination is its source.
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/OptionalExpectedEpoch"
      responses:
        "202": {$ref: "#/components/responses/Move"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "409": {$ref: "#/components/responses/Error409"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/holds:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    get:
      operationId: list_holds
      summary: List a customer's legal holds
      x-role: operator
      responses:
        "200": {$ref: "#/components/responses/Holds"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/customers/{id}/holds/{hold}:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
      - $ref: "#/components/parameters/HoldName"
    put:
      operationId: put_hold
      summary: Add or replace a legal hold
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/HoldOptions"}
      responses:
        "200": {$ref: "#/components/responses/Hold"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "409": {$ref: "#/components/responses/Error409"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
    delete:
      operationId: remove_hold
      summary: Remove a legal hold
      x-role: operator
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
      responses:
        "204": {description: The hold is removed.}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "422": {$ref: "#/components/responses/Error422"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
        "504": {$ref: "#/components/responses/Error504"}
  /v1/feeds:
    post:
      operationId: open_feed
      summary: Open a feed of this jurisdiction's changes
      description: It stores nothing, so no feed needs closing. It is condition_failed before `feed enable`.
      x-role: feed
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Feed"}
      responses:
        "200": {$ref: "#/components/responses/FeedCursors"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
  /v1/changes:
    get:
      operationId: read_changes
      summary: Read the events after a cursor, and wait up to 1 s for some
      description: It is condition_failed while the feed is disabled, and for a cursor from before a `region recover`. It is feed_gap before it would skip a change.
      x-role: feed
      parameters:
        - $ref: "#/components/parameters/FeedCursor"
        - $ref: "#/components/parameters/AcceptGaps"
      responses:
        "200": {$ref: "#/components/responses/FeedPage"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
  /v1/customers/{id}/changes:
    parameters:
      - $ref: "#/components/parameters/CustomerId"
    get:
      operationId: read_customer_changes
      summary: Read the changes of one customer that the feed retains
      x-role: feed
      parameters:
        - $ref: "#/components/parameters/AfterVersion"
      responses:
        "200": {$ref: "#/components/responses/CustomerChanges"}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
        "412": {$ref: "#/components/responses/Error412"}
        "413": {$ref: "#/components/responses/Error413"}
        "421": {$ref: "#/components/responses/Error421"}
        "429": {$ref: "#/components/responses/Error429"}
        "500": {$ref: "#/components/responses/Error500"}
        "503": {$ref: "#/components/responses/Error503"}
  /v1/status:
    get:
      operationId: get_status
      summary: Show whether the node's jurisdiction serves and would survive a region loss, and what moves wait for
      x-role: operator
      responses:
        "200":
          description: What `status --output json` prints for this jurisdiction. Each node that has answered also has its release, supported_level and active_level.
          content:
            application/json:
              schema:
                type: object
                required: [cluster_id, jurisdictions, moves, disks_to_retire]
                properties:
                  cluster_id: {type: string}
                  jurisdictions: {type: array, items: {type: object}}
                  moves: {type: array, items: {type: object}}
                  disks_to_retire: {type: array, items: {type: object}}
                  backups: {type: array, items: {type: object}}
        "403": {$ref: "#/components/responses/Error403"}
  /v1/admin:
    post:
      operationId: administer
      summary: Change nodes or feature levels, revoke a user or retire a disk
      description: The command line uses it. Its bodies are internal to the command line, and may change.
      x-role: operator
      responses:
        "200": {description: The result of the operation.}
        "400": {$ref: "#/components/responses/Error400"}
        "403": {$ref: "#/components/responses/Error403"}
        "413": {$ref: "#/components/responses/Error413"}
        "429": {$ref: "#/components/responses/Error429"}
        "503": {$ref: "#/components/responses/Error503"}
  /healthz:
    get:
      operationId: get_health
      summary: Check that every shard responds
      x-role: monitor
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        "403": {$ref: "#/components/responses/Error403"}
        "503": {$ref: "#/components/responses/Error503"}
  /readyz:
    get:
      operationId: get_readiness
      summary: Check that the node can serve requests
      x-role: monitor
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        "403": {$ref: "#/components/responses/Error403"}
        "503": {$ref: "#/components/responses/Error503"}
  /metrics:
    get:
      operationId: get_metrics
      summary: Read the metrics of the node
      x-role: monitor
      responses:
        "200": {$ref: "#/components/responses/Metrics"}
        "403": {$ref: "#/components/responses/Error403"}
  /console/{resource}:
    parameters:
      - name: resource
        in: path
        required: true
        description: Empty for the page. The other resources are internal to the page and may change.
        schema: {type: string}
    get:
      operationId: get_console
      summary: Open the web console of the node's jurisdiction
      x-role: operator
      responses:
        "200": {description: "The page, or a resource that it loads."}
        "403": {$ref: "#/components/responses/Error403"}
        "404": {$ref: "#/components/responses/Error404"}
components:
  securitySchemes:
    certificate:
      type: mutualTLS
      description: A certificate of the node's jurisdiction. An operation needs its x-role, by default app, or a role that includes it. Every role includes monitor, app and feed include reader, and admin includes all. A transaction that writes needs app.
  parameters:
    CustomerId:
      name: id
      in: path
      required: true
      description: At most 128 bytes, starting with the issuing jurisdiction and a colon. A locate, an erasure, a release and the erasure of a duplicate also take the customer's digest.
      schema: {type: string, examples: ["eu:12345"]}
    RecordKey:
      name: key
      in: path
      required: true
      description: At most 512 bytes of UTF-8. A slash may be sent as it is or as %2F.
      schema: {type: string}
    MoveId:
      name: move_id
      in: path
      required: true
      schema: {type: string}
    HoldName:
      name: hold
      in: path
      required: true
      description: Up to 128 bytes of UTF-8.
      schema: {type: string}
    ExpectedEpoch:
      name: expected_epoch
      in: query
      required: true
      description: The epoch of the customer's placement. A customer with another epoch is condition_failed. Without it the answer is 428, unless the request repeats a command that has a result.
      schema: {type: integer, format: int64, minimum: 1}
    OptionalExpectedEpoch:
      name: expected_epoch
      in: query
      description: The epoch of the customer's placement. A customer with another epoch is condition_failed.
      schema: {type: integer, format: int64, minimum: 1}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: At most 255 bytes of UTF-8, bare or in double quotes; both spellings are one key. Use quoted ASCII without spaces or question marks. Repeating a request within 24 h returns its first result, a failed condition too. A read or an abort ignores it.
      schema: {type: string, minLength: 1}
    IfMatch:
      name: If-Match
      in: header
      description: The record must exist, and unless this is *, have this version.
      schema: {type: string, examples: ['"7"']}
    IfNoneMatch:
      name: If-None-Match
      in: header
      description: The record must not exist.
      schema: {type: string, enum: ["*"]}
    ReadIfMatch:
      name: If-Match
      in: header
      description: "* or a list of versions. A record with another version is condition_failed."
      schema: {type: string, examples: ['"7"']}
    ReadIfNoneMatch:
      name: If-None-Match
      in: header
      description: "* or a list of versions. For a record with one of them, the response is 304."
      schema: {type: string, examples: ['"7"']}
    Consistency:
      name: consistency
      in: query
      description: With quorum, the leader confirms its leadership by a round trip instead of its clock.
      schema: {type: string, enum: [lease, quorum], default: lease}
    KeepHome:
      name: keep_home
      in: query
      description: For batch jobs. The request counts neither for nor against a re-home that follows traffic.
      schema: {type: boolean, default: false}
    TimeToLive:
      name: ttl_seconds
      in: query
      description: The record is deleted after this time.
      schema: {type: integer, format: int64, minimum: 1}
    Prefix:
      name: prefix
      in: query
      schema: {type: string}
    Limit:
      name: limit
      in: query
      description: A page also ends once it reaches 1 MiB, toward which the recently deleted keys between its records count.
      schema: {type: integer, minimum: 1, maximum: 10000, default: 100}
    Reverse:
      name: reverse
      in: query
      schema: {type: boolean, default: false}
    KeysOnly:
      name: keys_only
      in: query
      schema: {type: boolean, default: false}
    FeedCursor:
      name: cursor
      in: query
      required: true
      description: From open_feed, or from the previous page.
      schema: {type: string}
    AcceptGaps:
      name: accept_gaps
      in: query
      description: This one page may have events of type gap, however the feed was opened.
      schema: {type: boolean}
    AfterVersion:
      name: after_version
      in: query
      description: Omits the changes up to this version.
      schema: {type: integer, format: int64, minimum: 0}
    ListCursor:
      name: cursor
      in: query
      description: From the previous page. It holds its slice and no customer id, and does not expire.
      schema: {type: string}
    ListLimit:
      name: limit
      in: query
      schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}
    Slice:
      name: slice
      in: query
      description: I/N, with I from 0 to N-1. The N slices are disjoint and complete.
      schema: {type: string}
    Quarantined:
      name: quarantined
      in: query
      description: Lists the customers who wait for an operator, instead of the residents.
      schema: {type: boolean, default: false}
    Cursor:
      name: cursor
      in: query
      description: From the previous page. Keep prefix and reverse the same.
      schema: {type: string}
  headers:
    ETag:
      description: The record's version, in double quotes.
      schema: {type: string}
  responses:
    Placement:
      description: Where the customer resides.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Placement"}
    Move:
      description: The state of the move or erasure.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Move"}
    Hold:
      description: The hold is in force.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Hold"}
    Holds:
      description: The holds of the customer.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Holds"}
    CustomerPage:
      description: Each customer's state is from after the request was sent.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/CustomerPage"}
    FeedCursors:
      description: One cursor for each range of customers.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/FeedCursors"}
    FeedPage:
      description: The events of each customer are in order. There may be none.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/FeedPage"}
    CustomerChanges:
      description: Consecutive changes.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/CustomerChanges"}
    ScanPage:
      description: One consistent read.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ScanPage"}
    TransactionResult:
      description: One result per operation.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/TransactionResult"}
    Outcomes:
      description: Every call has ended. Any of them may have failed.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Outcomes"}
    PartResults:
      description: The transaction is committed.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/PartResults"}
    Version:
      description: The write is durable in two regions.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
      content:
        application/json:
          schema:
            title: Version
            type: object
            required: [version]
            properties:
              version: {type: integer, format: int64}
    Probe:
      description: The check passed.
      content:
        application/json:
          schema:
            title: Probe
            type: object
            required: [status]
            properties:
              status: {type: string, enum: [ok]}
    Value:
      description: The value of the record.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
        Domicile-Jurisdiction:
          description: The jurisdiction that served the read.
          schema: {type: string}
      content:
        application/octet-stream:
          schema: {type: string, format: binary}
    NotModified:
      description: The record has a version that If-None-Match lists.
      headers:
        ETag: {$ref: "#/components/headers/ETag"}
    Deleted:
      description: The record does not exist any more, or never did.
    Metrics:
      description: The Prometheus text format.
      content:
        text/plain:
          schema: {type: string}
    Error400:
      description: The request is malformed.
      x-codes: [invalid_argument]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error403:
      description: The certificate's role does not allow the request.
      x-codes: [permission_denied]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error404:
      description: For an id, only the issuer says customer_not_found, or the jurisdiction that erased the customer or lost it in a recovery.
      x-codes: [record_not_found, customer_not_found, path_not_found]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error405:
      description: The Allow header lists the methods of the path.
      x-codes: [method_not_allowed]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error409:
      description: The request conflicts with the state of the customer.
      x-codes: [customer_exists, move_in_progress, hold_active]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error412:
      description: A condition does not hold. In a transaction, operation_index names the operation.
      x-codes: [condition_failed, feed_gap]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error413:
      description: The request is past a limit.
      x-codes: [too_large]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error421:
      description: Send the request again from the hinted jurisdiction, with the same idempotency key.
      x-codes: [wrong_jurisdiction]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error422:
      description: The idempotency key was used with a different request.
      x-codes: [idempotency_mismatch, write_undone]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error428:
      description: The request has no expected_epoch, and had no effect. The body has the current epoch.
      x-codes: [epoch_required]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error429:
      description: Retry later. This attempt had no effect.
      x-codes: [overloaded]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error500:
      description: The customer is quarantined after damage or a recovery, and the detail has the reason. An operator must release, restore or erase it.
      x-codes: [records_damaged]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error503:
      description: Retry. This attempt had no effect.
      x-codes: [moving, unavailable]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
    Error504:
      description: The write may take effect. Retry with the same idempotency key.
      x-codes: [outcome_unknown]
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    Home:
      type: object
      additionalProperties: false
      required: [home]
      properties:
        home: {type: string, description: The name of a region.}
    Rehome:
      type: object
      additionalProperties: false
      required: [home]
      properties:
        home: {type: string, description: The name of a region.}
        pinned: {type: boolean, description: A pinned home does not follow traffic. Absent keeps the setting.}
    Placement:
      type: object
      required: [jurisdiction, home, epoch, pinned]
      properties:
        jurisdiction: {type: string}
        home: {type: string}
        epoch: {type: integer, format: int64, description: "Rises with every re-home, change of the pin, move and abort."}
        pinned: {type: boolean}
    Transaction:
      type: object
      additionalProperties: false
      required: [operations]
      properties:
        operations:
          type: array
          minItems: 1
          maxItems: 128
          items: {$ref: "#/components/schemas/Operation"}
    Parts:
      type: object
      additionalProperties: false
      required: [parts]
      properties:
        parts:
          type: array
          description: Each has another customer. The first stores the idempotency key, and the last is never locked.
          minItems: 2
          maxItems: 8
          items: {$ref: "#/components/schemas/Part"}
    Part:
      type: object
      additionalProperties: false
      required: [customer, operations]
      properties:
        customer: {type: string}
        operations:
          type: array
          minItems: 1
          maxItems: 128
          items: {$ref: "#/components/schemas/Operation"}
    PartResults:
      type: object
      required: [parts, replayed]
      properties:
        parts:
          type: array
          description: One per part. A replay has only the first, or none if its customer has left the others.
          items: {$ref: "#/components/schemas/TransactionResult"}
        replayed: {type: boolean, description: An earlier request with this Idempotency-Key has applied the transaction.}
    Batch:
      type: object
      additionalProperties: false
      required: [calls]
      properties:
        calls:
          type: array
          description: Each part counts as a call, and each call may read an equal share of 1 MiB.
          maxItems: 128
          items: {$ref: "#/components/schemas/Call"}
    Call:
      type: object
      additionalProperties: false
      description: Has customer and operations, customer and scan, or parts.
      properties:
        customer: {type: string}
        operations:
          type: array
          maxItems: 128
          items: {$ref: "#/components/schemas/Operation"}
        scan: {$ref: "#/components/schemas/Scan"}
        parts:
          type: array
          maxItems: 8
          items: {$ref: "#/components/schemas/Part"}
        idempotency_key: {type: string, minLength: 1}
    Scan:
      type: object
      additionalProperties: false
      properties:
        prefix: {type: string}
        limit: {type: integer, minimum: 1, maximum: 10000, default: 100}
        reverse: {type: boolean, default: false}
        keys_only: {type: boolean, default: false}
        cursor: {type: string}
    Outcomes:
      type: object
      required: [outcomes]
      properties:
        outcomes:
          type: array
          description: One per call, in the same order.
          items: {$ref: "#/components/schemas/Outcome"}
    Outcome:
      type: object
      description: Has status and one other field.
      required: [status]
      properties:
        status: {type: integer, description: The HTTP status of the call.}
        transaction: {$ref: "#/components/schemas/TransactionResult"}
        scan: {$ref: "#/components/schemas/ScanPage"}
        transaction_across: {$ref: "#/components/schemas/PartResults"}
        error: {$ref: "#/components/schemas/Problem"}
    Operation:
      type: object
      additionalProperties: false
      required: [op, key]
      properties:
        op: {type: string, enum: [get, check, put, delete, add]}
        key: {type: string}
        value: {type: string, description: UTF-8 text. A put needs this or value_base64.}
        value_base64: {type: string, contentEncoding: base64}
        amount: {type: integer, format: int64, description: Required for add.}
        min: {type: integer, format: int64, description: An add fails if its sum is lower.}
        if_version: {type: integer, format: int64, minimum: 0}
        if_absent: {type: boolean, description: True or absent; false is invalid_argument.}
        if_present: {type: boolean, description: True or absent; false is invalid_argument.}
        ttl_seconds: {type: integer, format: int64, minimum: 1, description: The record of a put is deleted after this time.}
        expires_at: {type: string, format: date-time, description: The record of a put is deleted at this time.}
    TransactionResult:
      type: object
      required: [version, results, jurisdiction]
      properties:
        version: {type: integer, format: int64}
        results:
          type: array
          items: {$ref: "#/components/schemas/OperationResult"}
        jurisdiction: {type: string}
    OperationResult:
      type: object
      required: [version]
      properties:
        version: {type: integer, format: int64, description: 0 if the record does not exist.}
        value: {type: string, description: Present if value_base64 holds printable UTF-8 text.}
        value_base64: {type: string, contentEncoding: base64, description: "For add, and for get of an existing record."}
    CustomerPage:
      type: object
      required: [customers, cursor]
      properties:
        customers:
          type: array
          items: {$ref: "#/components/schemas/ListedCustomer"}
        cursor: {type: [string, "null"], description: Null on the last page.}
    ListedCustomer:
      type: object
      required: [version, home]
      properties:
        id: {type: string, description: Absent only for a quarantined customer whose id is lost or unreadable.}
        version: {type: integer, format: int64}
        home: {type: string}
        digest: {type: string, description: Present for a quarantined customer.}
        quarantine_reasons: {type: array, items: {type: string}, description: All reasons. Absent if the customer is served.}
    Feed:
      type: object
      additionalProperties: false
      required: [from]
      properties:
        from: {type: string, enum: [now, snapshot]}
        range_count: {type: integer, minimum: 1, description: "At most the number of partitions. Default and minimum: one per 256 partitions."}
        accept_gaps: {type: boolean, description: Every read returns events of type gap instead of failing with feed_gap.}
    FeedCursors:
      type: object
      required: [cursors]
      properties:
        cursors: {type: array, items: {type: string}}
    FeedPage:
      type: object
      required: [events, cursor, start_time, resolved_time]
      properties:
        events:
          type: array
          items: {$ref: "#/components/schemas/FeedEvent"}
        cursor: {type: string, description: The position after this page. It can encode a record key.}
        start_time: {type: integer, format: int64, description: The earliest cut of the range. Departures and snapshots raise it. While it exceeds resolved_time there is no cut.}
        resolved_time: {type: integer, format: int64, description: The pages so far have every change of the range that takes effect up to this time.}
    CustomerChanges:
      type: object
      required: [events, has_gap, version, has_more]
      properties:
        events:
          type: array
          items: {$ref: "#/components/schemas/FeedEvent"}
        has_gap: {type: boolean, description: Changes between after_version and this page are not retained.}
        version: {type: integer, format: int64, description: The after_version of the next page.}
        has_more: {type: boolean}
    FeedEvent:
      type: object
      required: [type, digest, version, time, mutations]
      properties:
        type: {type: string, enum: [change, snapshot, departed, gap]}
        customer: {type: string, description: "Absent in a departure, in a gap, and in the snapshot of a customer who cannot be read yet."}
        digest: {type: string}
        version: {type: integer, format: int64}
        time: {type: integer, format: int64, description: Microseconds since the epoch.}
        mutations:
          type: array
          items: {$ref: "#/components/schemas/Mutation"}
        transaction: {$ref: "#/components/schemas/FeedTransaction"}
        first: {type: boolean, description: This page of a snapshot replaces all that is known of the customer.}
        last: {type: boolean, description: This page ends the snapshot.}
        complete_time: {type: integer, format: int64, description: "With last: the changes up to this time supply the records that the snapshot omits."}
        destination_jurisdiction: {type: string, description: Of a departure. Absent for an erasure.}
        after_time: {type: integer, format: int64, description: "Of a gap: the feed may lack the customer's changes after this time, and up to end_time."}
        end_time: {type: integer, format: int64, description: "Of a gap. It equals time, and version is 0."}
        cause: {type: string, enum: [moved, erased, purged, expired, quarantined], description: Of a gap.}
    FeedTransaction:
      type: object
      description: The transaction across customers to which a change belongs.
      required: [id, part_count, decision_time]
      properties:
        id: {type: string}
        part_count: {type: integer, description: The number of its changes.}
        decision_time: {type: integer, format: int64, description: When all of them take effect.}
    Mutation:
      type: object
      required: [op, key, version]
      properties:
        op: {type: string, enum: [put, delete]}
        key: {type: string}
        version: {type: integer, format: int64}
        value_base64: {type: string, contentEncoding: base64, description: Absent for a deletion.}
        expires_at: {type: string, format: date-time, description: When the record is deleted.}
    ScanPage:
      type: object
      required: [records, cursor, jurisdiction]
      properties:
        records:
          type: array
          items: {$ref: "#/components/schemas/Record"}
        cursor: {type: [string, "null"], description: Null on the last page. It encodes a record key.}
        jurisdiction: {type: string}
    Record:
      type: object
      required: [key, version]
      properties:
        key: {type: string}
        version: {type: integer, format: int64}
        value_base64: {type: string, contentEncoding: base64, description: Absent with keys_only.}
        expires_at: {type: string, format: date-time, description: When the record is deleted.}
    Move:
      type: object
      required: [move_id, state, waiting_for]
      properties:
        move_id: {type: string}
        state: {type: string, enum: [copying, cutting_over, erasing, done, aborting, aborted]}
        destination_jurisdiction: {type: string, description: Absent for an erasure.}
        destination_home: {type: string, description: Absent for an erasure or without started_at.}
        waiting_for:
          type: array
          description: Nodes (with a replaced disk or an invalid certificate), jurisdictions, earlier moves, or `other moves` while the copy is queued.
          items: {type: string}
        started_at: {type: string, format: date-time, description: Absent if a recovery reconstructed the move.}
        finished_at: {type: string, format: date-time}
        receipt:
          description: Null until the state is done.
          oneOf:
            - $ref: "#/components/schemas/Receipt"
            - type: "null"
    HoldOptions:
      type: object
      additionalProperties: false
      properties:
        blocks_move: {type: boolean, description: The hold also forbids a move to another jurisdiction.}
    Hold:
      type: object
      required: [name, blocks_move]
      properties:
        name: {type: string}
        blocks_move: {type: boolean}
    Holds:
      type: object
      required: [holds]
      properties:
        holds:
          type: array
          items: {$ref: "#/components/schemas/Hold"}
    Receipt:
      type: object
      required: [format_version, cluster_id, move_id, source_jurisdiction, signed_by, holders, signed]
      properties:
        format_version: {type: integer}
        cluster_id: {type: string}
        move_id: {type: string}
        source_jurisdiction: {type: string}
        destination_jurisdiction: {type: string, description: Absent for an erasure.}
        destination_home: {type: string, description: Absent for an erasure or without started_at.}
        started_at: {type: string, format: date-time, description: Absent in version 1 or if a recovery reconstructed the move.}
        finished_at: {type: string, format: date-time, description: Absent in version 1.}
        signed_by: {type: string, description: The node that drove the move.}
        holders:
          type: array
          items: {$ref: "#/components/schemas/Holder"}
        signed: {$ref: "#/components/schemas/Signed"}
    Holder:
      type: object
      required: [node, disk_id, retired]
      properties:
        node: {type: string}
        disk_id: {type: string}
        retired: {type: boolean, description: An operator attested that the disk was destroyed.}
        erased_at: {type: string, format: date-time, description: Absent if the disk is retired.}
        overwritten:
          type: boolean
          description: False if the file system may have kept the erased bytes. Absent if the disk is retired, and in version 1.
        file_system: {type: string, description: Present together with overwritten.}
        backup: {type: boolean, description: Present only if the holder is a backup agent.}
    Signed:
      type: object
      required: [body_base64, signature_base64, certificate_base64]
      properties:
        body_base64: {type: string, contentEncoding: base64}
        signature_base64: {type: string, contentEncoding: base64}
        certificate_base64: {type: string, contentEncoding: base64}
    Problem:
      type: object
      required: [code, detail, retryable]
      properties:
        code:
          type: string
          enum:
            - invalid_argument
            - permission_denied
            - record_not_found
            - customer_not_found
            - path_not_found
            - method_not_allowed
            - customer_exists
            - move_in_progress
            - hold_active
            - condition_failed
            - feed_gap
            - too_large
            - wrong_jurisdiction
            - idempotency_mismatch
            - write_undone
            - records_damaged
            - epoch_required
            - overloaded
            - moving
            - unavailable
            - outcome_unknown
        detail: {type: string}
        retryable: {type: boolean}
        operation_index: {type: integer}
        jurisdiction: {type: string, description: "With epoch, a hint of where the customer resides."}
        epoch: {type: integer, format: int64, description: "Without jurisdiction, the current epoch."}
        part: {type: integer, description: The index of the failed part of a transaction across customers.}
