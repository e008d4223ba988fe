  /v1/reports:
    servers: &cloudlet
      - {url: "http://{cloudlet}", description: "A cloudlet, from its own network. A hub takes no reports.", variables: {cloudlet: {default: "10.203.0.1:8080"}}}
    post:
      summary: Send a report to a cloudlet
      description: >-
        The JSON may have 256 KiB, and each photo 20 MiB of JPEG, PNG, GIF, WebP or HEIC. An unreadable photo, an unknown field or an impossible
        position only adds to the receipt's `warnings`. Up to 32 KiB of unknown fields are saved, and only an export shows them.
      security: &noToken [{}, {bearer: []}]
      parameters: [&lang {name: lang, in: query, description: The language of `ask`. By default that of Accept-Language., schema: *string}]
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/SentReport"}}
          multipart/form-data:
            schema: {type: object, properties: {report: {$ref: "#/components/schemas/SentReport"}, photo: {type: array, maxItems: 10, items: {type: string, format: binary}}}}
            encoding: {report: {contentType: application/json}}
      responses:
        "201": {description: The report and its photos are on disk., content: &receipt {application/json: {schema: {$ref: "#/components/schemas/Receipt"}}}}
        "200": {description: It was saved before., content: *receipt}
        "202": {description: "It is on disk, and gets its seq once the mirror has answered.", content: *receipt}
        default: &refusal
          description: "After 408, 429, 500, 503 or 507, send it again with the same id. 409 means that the id is another report's, and 403 that the sender is not local or corrects another's report. 400, 413 and 415 are for a body that is malformed, too large or compressed."
          content: {application/json: {schema: {type: object, required: [error], properties: {error: *string}}}}
  /v1/reports/batch:
    servers: *cloudlet
    post:
      summary: Send up to 10,000 reports without photos to a cloudlet
      security: *noToken
      parameters: [*lang, {name: ask, in: query, allowEmptyValue: true, description: Give each possible plea its question., schema: *string}]
      requestBody: &lines {required: true, description: "A SentReport on each line, in at most 8 MiB.", content: {application/x-ndjson: {schema: *string}}}
      responses:
        "200": {description: "A line for each report, with its `status`, and either a Receipt's fields or an `error`.", content: {application/x-ndjson: {}}}
        default: *refusal
  /v1/reports/saved:
    servers: *cloudlet
    post:
      summary: Ask a cloudlet which of some reports it has
      security: *noToken
      requestBody: *lines
      responses:
        "200": {description: "A line for each report, with the `status` 200 if it is saved, 404 if it is not, or 409 if its id is another's. `copy` marks a spreadsheet's copy.", content: {application/x-ndjson: {}}}
        default: *refusal
  /v1/receipts/{code}:
    servers: *cloudlet
    get:
      summary: Ask a cloudlet what has become of a report
      description: A code works until the cloudlet gets a new key. An unknown one is a 503 while the cloudlet waits for its mirror.
      security: *noToken
      parameters: [{name: code, in: path, required: true, schema: *string}]
      responses:
        "200": {description: How far it has come., content: {application/json: {schema: {$ref: "#/components/schemas/ReceiptProgress"}}}}
        default: *refusal
