  /v1/cloudlets/{id}/settings:
    post:
      summary: Change a cloudlet's name, link or site. It keeps its key
      x-role: admin
      parameters: *id
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {name: *string, lat: {type: number}, lon: {type: number}, kbps: {type: number}, budget_bytes: *integer, daily_bytes: *integer, by: *by, note: *string}}
      responses:
        "200": {description: The cloudlet., content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
        default: *error
  /v1/cloudlets/{id}/status:
    get:
      summary: Ask a cloudlet for its status and its recent errors, over its link
      x-role: admin
      parameters: *id
      responses:
        "200":
          description: Errors are of the last day, newest first.
          content:
            application/json:
              schema:
                type: object
                required: [findings, errors]
                properties:
                  findings: {type: array, items: {type: object, properties: {name: *string, level: *string, text: *string}}}
                  errors: {type: array, items: {type: object, properties: {ago_s: *integer, level: *string, text: *string, times: *integer}}}
        default: *error
