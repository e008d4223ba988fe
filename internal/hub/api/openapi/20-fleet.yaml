  /v1/fleet:
    get:
      summary: Every cloudlet, retired ones too
      x-role: admin
      responses:
        "200":
          description: By ID.
          content: {application/json: {schema: {type: object, required: [cloudlets], properties: {cloudlets: {type: array, items: {$ref: "#/components/schemas/Member"}}}}}}
        default: *error
    post:
      summary: Enrol a cloudlet
      x-role: admin
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Enrolment"}}}}
      responses:
        "200": {description: All that the cloudlet needs beside its own key., content: {application/json: {schema: {$ref: "#/components/schemas/Enrolled"}}}}
        default: *error
  /v1/cloudlets/{id}/retire:
    post:
      summary: Take a cloudlet out of the fleet
      x-role: admin
      parameters: *id
      requestBody: {required: true, content: {application/json: {schema: {type: object, properties: {by: *by, note: *string, from_epoch: *integer}}}}}
      responses:
        "200": {description: The cloudlet., content: {application/json: {schema: {$ref: "#/components/schemas/Member"}}}}
        default: *error
  /v1/cloudlets/{id}/revoke:
    post:
      summary: Shut a cloudlet's key out for good
      x-role: admin
      parameters: *id
      requestBody: &decision {required: true, content: {application/json: {schema: {type: object, properties: {by: *by, note: *string}}}}}
      responses:
        "200": {description: The revocation., content: {application/json: {schema: {$ref: "#/components/schemas/Revocation"}}}}
        default: *error
  /v1/clock/accept:
    post:
      summary: Have the fleet's clock follow this hub's wall clock, which it is ignoring
      x-role: admin
      requestBody: *decision
      responses:
        "200":
          description: The step. If it is negative, the fleet's clock runs slow until the two meet.
          content: {application/json: {schema: {type: object, required: [step_ms], properties: {step_ms: *integer}}}}
        default: *error
  /v1/revocations:
    get:
      summary: Every revocation of a cloudlet
      x-role: commander
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [revocations], properties: {revocations: {type: array, items: {$ref: "#/components/schemas/Revocation"}}}}}}
        default: *error
  /v1/cloudlets/{id}/accept-loss:
    post:
      summary: Give up a cloudlet's lost reports, so that it counts again
      x-role: admin
      parameters: *id
      requestBody: {required: true, content: {application/json: {schema: {type: object, properties: {by: *by, note: *string, follows: {type: integer, description: "How many of this cloudlet's losses /v1/losses lists. A request that is held up until after another loss then gets 409. Without it, a further loss is accepted only once it has shown."}}}}}}
      responses:
        "200": {description: The loss., content: {application/json: {schema: {$ref: "#/components/schemas/Loss"}}}}
        default: *error
  /v1/losses:
    get:
      summary: Every accepted loss
      x-role: commander
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [losses], properties: {losses: {type: array, items: {$ref: "#/components/schemas/Loss"}}}}}}
        default: *error

