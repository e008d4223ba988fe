  /v1/local/ranking:
    get:
      summary: What this hub or cloudlet can tell by itself, as a provisional ranking
      description: Any other address under /v1/local/, such as /v1/local/calls, is the one under /v1/ as this node serves it by itself. It then takes no decision but those on calls.
      x-role: viewer
      responses:
        "200": {description: The ranking., content: {application/json: {schema: {$ref: "#/components/schemas/Ranking"}}}}
        "304": *unchanged
        default: *error
  /v1/bundles/reports:
    post:
      summary: Have a cloudlet carry some reports of a bundle, as `crest bundle load` does
      x-role: admin
      requestBody: {content: {text/plain: {schema: {type: string, description: JSON Lines of one cloudlet's export.}}}}
      responses:
        "200": {description: They are saved., content: {application/json: {schema: {type: object, required: [saved, repeated], properties: {carrier: *string, saved: *integer, repeated: *integer}}}}}
        default: *error
  /v1/bundles/news:
    post:
      summary: Take a bundle's signed decisions, and make its return bundle, as `crest bundle load` does
      x-role: admin
      requestBody: {required: true, content: {application/json: {schema: {type: object, properties: {node: *string, news: {type: array, nullable: true, items: {type: object}}, reports: {type: array, nullable: true, items: *integer}}}}}}
      responses:
        "200": {description: The return bundle., content: {application/json: {schema: {type: object, required: [node, text, signature], properties: {node: *string, text: *string, signature: *string}}}}}
        default: *error
