  /v1/status:
    get:
      summary: The hub's standing, disk and clock, and each cloudlet's link
      x-role: viewer
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        "304": *unchanged
        default: *error
  /v1/silences:
    get:
      summary: The cloudlets that the leading hub has not heard lately, and those at which a limit bites. Any other hub lists none
      x-role: viewer
      responses:
        "200":
          description: The silent cloudlets, and when each was last heard.
          content:
            application/json:
              schema:
                type: object
                required: [silences, limited, backlog]
                properties:
                  backlog: &backlog {$ref: "#/components/schemas/Backlog"}
                  silences: {type: array, items: {type: object, required: [id, since], properties: {id: *string, since: {type: string, format: date-time}}}}
                  unlinked: {type: array, items: *string, description: The cloudlets that have no link at this moment. Only the leading hub gives it}
                  limited: {type: array, items: {type: object, required: [id, reports], properties: {id: *string, reports: *integer}}}
        "304": *unchanged
        default: *error
  /v1/openapi.yaml:
    get:
      summary: This file
      x-role: viewer
      responses:
        "200": {description: This file., content: {application/yaml: {}}}
        default: *error
  /metrics:
    get:
      summary: Metrics for Prometheus
      x-role: viewer
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
        default: *error
  /healthz:
    get: &probe
      summary: 200 while the hub runs
      security: []
      responses:
        "200": {description: It is., content: {application/json: {schema: {type: object, required: [status], properties: {status: *string}}}}}
        default: *error
  /readyz:
    get: {<<: *probe, summary: "200 while the hub is fresh, can write its ledger and has no ranking overdue, and else 503"}
