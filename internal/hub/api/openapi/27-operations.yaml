  /v1/operations:
    get:
      summary: Every operation, the running one last
      description: "Put /v1/operations/NAME in the place of /v1 to read an operation's rankings, events, incidents, calls and decisions, also after its end, or to hide one of its photos."
      x-role: viewer
      responses:
        "200":
          description: The operations.
          content:
            application/json:
              schema:
                type: object
                required: [operations]
                properties:
                  operations:
                    type: array
                    items: &operation
                      type: object
                      required: [name, drill, state, unreached]
                      properties:
                        name: *string
                        drill: {type: boolean}
                        state: {type: string, enum: [running, ended, purged]}
                        started: {type: string, format: date-time}
                        started_by: *string
                        ended: {type: string, format: date-time}
                        purged: {type: string, format: date-time}
                        purged_by: *string
                        unreached: {type: array, items: *string, description: "The nodes that have yet to follow the running operation, or to delete a purged one."}
        default: *error
    post:
      summary: End the running operation, and start a clean one
      description: The hubs restart, and answer 503 or nothing for a few seconds. Asking for the running operation changes nothing, so the request can be repeated.
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [name], properties: {name: *string, drill: {type: boolean}, carry: {type: boolean, description: Takes a real operation's calls and incidents in hand along.}, by: *by}}
      responses:
        "200": {description: The new operation., content: {application/json: {schema: *operation}}}
        default: *error
  /v1/operations/{name}/purge:
    post:
      summary: Delete an ended operation from every hub, cloudlet and mirror
      description: It answers once the purge is on record. The list of operations then shows which nodes have yet to carry it out.
      x-role: admin
      parameters: [{name: name, in: path, required: true, schema: *string}]
      requestBody: {required: true, content: {application/json: {schema: {type: object, properties: {by: *by}}}}}
      responses:
        "200": {description: The operation., content: {application/json: {schema: *operation}}}
        default: *error
