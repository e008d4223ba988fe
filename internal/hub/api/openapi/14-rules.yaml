  /v1/rulings:
    get:
      summary: Every ruling
      x-role: commander
      responses:
        "200":
          description: Oldest first.
          content: {application/json: {schema: {type: object, required: [rulings], properties: {rulings: {type: array, items: {$ref: "#/components/schemas/Ruling"}}}}}}
        default: *error
    post:
      summary: Make a ruling
      x-role: commander
      parameters: [{name: Idempotency-Key, in: header, description: Makes a retry safe., schema: {type: string, maxLength: 200}}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Ruling"}}}}
      responses:
        "200": {description: "A retry, or a repeat of a ruling in force. This is the first ruling.", content: &ruling {application/json: {schema: {$ref: "#/components/schemas/Ruling"}}}}
        "201": {description: The ruling., content: *ruling}
        default: *error
  /v1/rules/file:
    get:
      summary: The rules file
      x-role: commander
      responses:
        "200": {description: The file., content: {application/yaml: {}}}
        default: *error
    put:
      summary: Replace the rules file
      description: &spreading The hubs go by it from the receipt's `from_epoch`. Each cloudlet reads its reports by its old words until the new ones have reached it.
      x-role: admin
      parameters: [&byQuery {name: by, in: query, schema: *by}]
      requestBody: {required: true, content: {application/yaml: {}}}
      responses: &rulesReceipt
        "200": {description: The new rules' version., content: {application/json: {schema: {$ref: "#/components/schemas/RulesReceipt"}}}}
        default: *error
  /v1/rules/places:
    get:
      summary: The gazetteer, without what rulings added
      x-role: commander
      responses:
        "200": {description: "The columns are name, aliases, lat and lon.", content: {text/csv: {}}}
        default: *error
    put:
      summary: Replace the gazetteer
      description: *spreading
      x-role: admin
      parameters: [*byQuery]
      requestBody: {required: true, content: {text/csv: {}}}
      responses: *rulesReceipt
  /v1/rules/districts:
    get:
      summary: The districts' borders
      x-role: commander
      parameters: [*geometry]
      responses:
        "200": {description: A FeatureCollection with the properties id and name., content: {application/geo+json: {}}}
        default: *error
    put:
      summary: Replace the districts, from the running epoch on
      x-role: admin
      parameters: [*byQuery, {name: k, in: query, description: "The length of a district's ranking. By default as before, or 10.", schema: {type: integer}}]
      requestBody: {required: true, content: {application/geo+json: {}}}
      responses: *rulesReceipt

