  /v1/events/{id}/reports:
    parameters: *id
    get:
      summary: The reports that an event's last ranking counts, newest first, fetched from the cloudlets
      x-role: commander
      parameters: [*after, {name: limit, in: query, description: "A page takes at most an eighth of each link's budget, and goes without cloudlets that take over 2.2 s or three round trips.", schema: {type: integer, minimum: 1, maximum: 100, default: 25}}]
      responses:
        "200": {description: A page., content: {application/json: {schema: {$ref: "#/components/schemas/Reports"}}}}
        default: *error

