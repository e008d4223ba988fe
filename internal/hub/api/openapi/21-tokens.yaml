  /v1/tokens:
    get:
      summary: Every token, without its secret
      x-role: admin
      responses:
        "200":
          description: The settings' token, then the others, oldest first.
          content: {application/json: {schema: {type: object, required: [tokens], properties: {tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}}}}}
        default: *error
    post:
      summary: Create a token
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [name, role], properties: {name: *string, role: &role {type: string, enum: [crew, feed, exact-feed, viewer, observer, responder, commander, admin]}, districts: &districts {type: array, nullable: true, items: *string, description: The IDs of the districts that it is limited to.}, by: *by, note: *string}}
      responses:
        "201":
          description: The only time that its secret is shown.
          content: {application/json: {schema: {type: object, required: [name, role, token], properties: {name: *string, role: *role, districts: *districts, token: *string}}}}
        default: *error
  /v1/tokens/{name}:
    delete:
      summary: Revoke a token
      x-role: admin
      parameters: [{name: name, in: path, required: true, schema: *string}, *byQuery, {name: note, in: query, schema: *string}]
      responses:
        "200": {description: The token., content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: *error
