  /v1/weights:
    post:
      summary: Put lives first, or weigh all kinds alike again, from the running epoch on
      description: It is a 409 while a rules file gives weights of its own.
      x-role: commander
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, required: [weights], properties: {weights: {type: string, enum: [lives-first, equal]}, by: *by}}}}
      responses:
        "200":
          description: The new rules.
          content: {application/json: {schema: {type: object, required: [version, from_epoch, changed], properties: {version: *string, from_epoch: *integer, changed: {type: boolean}}}}}
        default: *error
