  /v1/local/ranking:
    get:
      summary: What this hub or cloudlet can tell by itself, as a provisional ranking
      description: Any other address under /v1/local/, such as /v1/local/calls, is the one under /v1/ as this node serves it by itself. It then takes no decision but those on calls.
      x-role: viewer
      responses:
        "200": {description: The ranking., content: {application/json: {schema: {$ref: "#/components/schemas/Ranking"}}}}
        "304": *unchanged
        default: *error
