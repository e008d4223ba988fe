components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
    feed: {type: apiKey, in: query, name: token}
  responses:
    Error:
      description: 401 for a missing, wrong or revoked token; 403 for too low a role; 503 while the hub catches up or lacks a majority.
      content: {application/json: {schema: {type: object, required: [error], properties: {error: {type: string, description: The cause and the remedy.}}}}}
  schemas:
