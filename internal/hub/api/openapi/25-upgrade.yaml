  /v1/upgrade:
    get:
      summary: How the newest upgrade stands
      x-role: admin
      responses: &upgradeReplies
        "200":
          description: Its phase is empty if there has been none.
          content:
            application/json:
              schema:
                type: object
                required: [name, serial, phase, hubs, cloudlets]
                properties:
                  name: *string
                  serial: *integer
                  programs: {type: object, additionalProperties: &program {type: object, required: [hash, size], properties: {hash: *string, size: *integer}}}
                  phase: {type: string, enum: ["", staging, hurrying, cancelled, switching]}
                  by: *string
                  at: {type: string, format: date-time}
                  hubs: &upgradeNodes
                    type: array
                    items:
                      type: object
                      required: [id, state]
                      properties:
                        id: *string
                        state: {type: string, description: "away, lacking, refused, staged, failed, on-trial or running"}
                        why: *string
                        sent_bytes: *integer
                        patch_bytes: *integer
                  cloudlets: *upgradeNodes
        default: *error
    post:
      summary: Begin an upgrade to a signed release whose programs this hub has been sent, or hurry or cancel the one that is staging
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                release: {type: object, properties: {manifest: {type: string, format: byte}, signature: {type: string, format: byte}}}
                bases: {type: array, items: *program}
                phase: {type: string, enum: [hurrying, cancelled]}
                by: *by
      responses: *upgradeReplies
  /v1/upgrade/programs:
    post:
      summary: Send this hub a program, for the next upgrade
      x-role: admin
      requestBody: {required: true, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
      responses:
        "200": {description: Its name., content: {application/json: {schema: *program}}}
        default: *error
