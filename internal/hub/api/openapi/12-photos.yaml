  /v1/photos/{id}:
    get:
      summary: A preview
      x-role: viewer
      parameters: *id
      responses:
        "200": &image {description: The photo. A hidden one is a 404., content: {"image/*": {}}}
        "304": *unchanged
        default: *error
  /v1/photos/{id}/full:
    parameters: *id
    post:
      summary: Have the full-size photo fetched from its cloudlet
      x-role: commander
      responses:
        "202": &progress {description: How far it has come., content: {application/json: {schema: {$ref: "#/components/schemas/Progress"}}}}
        default: *error
    get:
      summary: The full-size photo
      description: 404 until it is requested, and 502 if it could not be fetched.
      x-role: commander
      responses: {"200": *image, "202": *progress, "304": *unchanged, default: *error}
  /v1/photos/{id}/hide:
    post: &hiding
      summary: Hide a photo from everyone
      x-role: commander
      parameters: *id
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, properties: {by: &by {type: string, description: "The author, for the settings' token. Any other token's holder is its author."}}}}}
      responses:
        "200":
          description: Whether it is hidden now.
          content: {application/json: {schema: {type: object, required: [hidden], properties: {hidden: &boolean {type: boolean}}}}}
        default: *error
  /v1/photos/{id}/unhide:
    post: {<<: *hiding, summary: Show a hidden photo again}
  /v1/hidings:
    get:
      summary: Who hid or showed which photo
      x-role: commander
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [hidings], properties: {hidings: {type: array, items: {$ref: "#/components/schemas/Hiding"}}}}}}
        default: *error

