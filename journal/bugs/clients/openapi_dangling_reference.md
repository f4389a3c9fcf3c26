# The OpenAPI description referred to an undefined schema

Found by a model tester on the release binary of 4e73ac9. The replies of all submissions named `SubmissionReport`, which `components` lacked.

## Cause

utoipa's `IntoResponses` registers no schema.

## Fix

The description lists it explicitly.

## Test

`crates/nexmoor/tests/agent/request_limits.rs`: `every_reference_in_the_openapi_description_resolves`, which failed on that name.

## Cost

None.
