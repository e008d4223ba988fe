  /v1/webhooks:
    get:
      summary: Every webhook, with what waits for it
      x-role: admin
      responses:
        "200": {description: Oldest first., content: {application/json: {schema: {type: object, required: [webhooks], properties: {webhooks: {type: array, items: {$ref: "#/components/schemas/Webhook"}}}}}}}
        default: *error
    post:
      summary: Add a webhook
      description: docs/api.md describes the pushes.
      x-role: admin
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [url], properties: {url: *string, name: *string, role: &webhookRole {type: string, enum: [feed, exact-feed]}, districts: *districts, by: *by, note: *string}}
      responses:
        "201": {description: The only time that its secret is shown., content: {application/json: {schema: {$ref: "#/components/schemas/Webhook"}}}}
        default: *error
  /v1/webhooks/{name}:
    delete:
      summary: Remove a webhook
      x-role: admin
      parameters: [{name: name, in: path, required: true, schema: *string}, *byQuery, {name: note, in: query, schema: *string}]
      responses:
        "200": {description: "Its token, which is now revoked.", content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        default: *error
