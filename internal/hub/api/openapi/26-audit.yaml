  /v1/audit:
    get:
      summary: A ranking, with all that `crest audit` needs beside its raw reports. By default the latest
      x-role: admin
      parameters: [{name: epoch, in: query, schema: *integer}, {name: revision, in: query, schema: *integer}]
      responses:
        "200":
          description: Its form follows the computation's version.
          content: {application/json: {schema: {type: object, required: [ranking, steps, snapshot]}}}
        default: *error
  /v1/cloudlets/{id}/log:
    get:
      summary: A piece of a cloudlet's packed reports, fetched over its link. 503 means to ask again
      x-role: admin
      parameters:
        - {name: id, in: path, required: true, schema: *string}
        - {name: after, in: query, schema: *integer}
        - {name: through, in: query, schema: *integer}
        - {name: offset, in: query, schema: *integer}
      responses:
        "200":
          description: The size is that of all the pieces, and the hash that of the log at through.
          content: {application/json: {schema: {type: object, required: [data, size, hash], properties: {data: {type: string, format: byte}, size: *integer, hash: *string}}}}
        default: *error
