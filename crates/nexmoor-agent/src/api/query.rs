//! Refuses a query parameter that the route's OpenAPI description does not declare.

use std::sync::Arc;

use axum::extract::{MatchedPath, Query, Request, State};
use axum::http::{Method, StatusCode};
use axum::middleware::Next;
use axum::response::Response;
use utoipa::openapi::OpenApi;
use utoipa::openapi::path::ParameterIn;

use super::ApiError;

/// The query parameters of one method on one path.
pub(super) struct RouteParameters {
    path: String,
    method: Method,
    names: Vec<String>,
}

pub(super) fn list_route_parameters(document: &OpenApi) -> Arc<[RouteParameters]> {
    let routes = document.paths.paths.iter().flat_map(|(path, item)| {
        let operations = [
            (Method::GET, &item.get),
            (Method::HEAD, &item.get),
            (Method::POST, &item.post),
            (Method::PUT, &item.put),
            (Method::PATCH, &item.patch),
            (Method::DELETE, &item.delete),
        ];
        operations.into_iter().filter_map(|(method, operation)| {
            let names = (operation.as_ref()?.parameters.iter().flatten())
                .filter(|parameter| parameter.parameter_in == ParameterIn::Query)
                .map(|parameter| parameter.name.clone());
            Some(RouteParameters { path: path.clone(), method, names: names.collect() })
        })
    });
    routes.collect()
}

pub(super) async fn check_query(
    State(routes): State<Arc<[RouteParameters]>>,
    path: MatchedPath,
    request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let Query(pairs) = Query::<Vec<(String, String)>>::try_from_uri(request.uri())?;
    if let Some(RouteParameters { path, method, names }) =
        routes.iter().find(|route| route.path == path.as_str() && route.method == request.method())
        && let Some((name, _)) = pairs.iter().find(|(name, _)| !names.contains(name))
    {
        let expected_names = if names.is_empty() { "none".into() } else { names.join(", ") };
        let message = format!("unknown query parameter {name:?}; {method} {path} accepts {expected_names}");
        return Err(ApiError::new(StatusCode::BAD_REQUEST, "invalid_query", message).with_field(name));
    }
    Ok(next.run(request).await)
}
