//! A typed asynchronous client of one agent's HTTP API. It needs a tokio runtime.

use std::error::Error;
use std::fmt::Display;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::uri::Authority;
use axum::http::{Method, Request, Uri, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper_util::client::legacy::{self, connect::HttpConnector};
use hyper_util::rt::TokioExecutor;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::command::OperatorCommand;
use nexmoor_core::pubsub::TagValue;
use nexmoor_core::wire::PartKey;
use nexmoor_upgrade::SignedActivation;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::types::{
    ActivationRequest, AnswerList, AnswerReport, ArchiveReport, BindingWaitOptions, ClaimOptions,
    ClaimRequest, CommandRequest, DeliveryReceipt, DeliveryReport, DeliveryRequest, DeviceHealthReport,
    ErrorReport, GrantReport, HealthOptions, ManifestOptions, ManifestReport, MeshReport, PartReport,
    PublicationReport, ReadOptions, StagingReport, StatusReport, SubmissionOptions, SubmissionReport,
    TagList, WaitOptions, WorkflowReport,
};

/// Longer than the agent's write timeout, so that the agent's own error arrives first.
const DEFAULT_TIMEOUT: Duration = Duration::from_secs(35);
const MAX_RESPONSE_BYTES: usize = 64 << 20;

/// Why a call failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum ClientError {
    #[error("invalid agent address {0:?}; expected HOST:PORT or http://HOST:PORT")]
    InvalidAddress(String),
    /// No valid reply arrived, so a submission may or may not be stored.
    #[error("no valid reply from the agent at {address}: {cause}")]
    NoReply { address: String, cause: String },
    /// The agent replied with a 4xx or 5xx status.
    #[error("{}", report.error)]
    Refused { status: u16, report: ErrorReport },
    /// Nothing was submitted, since the version to replace is not settled.
    #[error(
        "the agent holds an undecided command for {0}, or awaits the first decision of its manifest, so nothing was \
         submitted; try again once `nexmoor status` lists no pending command and the answers are current"
    )]
    Undecided(String),
    /// Nothing was submitted, since there is no list to edit.
    #[error(
        "the list of suspended devices is unknown since the epoch; sign it with `nexmoor update-manifest PLAN \
         --keep-values`, `nexmoor suspend --replace DEVICE...` or `nexmoor resume --all`"
    )]
    UnknownSuspension,
    /// Nothing was submitted, since the agent's disk was empty, or has missed the latest change before the epoch.
    #[error(
        "this agent has not seen the last value of {0} before the epoch; repeat the command at an agent that ran until \
         the mesh stopped, or set the values yourself and pass --reset-values for the rest"
    )]
    NoFormerValue(String),
    /// Nothing was submitted, since the operator may no longer intend a value from before the epoch.
    #[error(
        "the value before the epoch is {former}, but {cause}, so nothing was signed; choose that value with `nexmoor \
         set-parameter`, `suspend --replace` or `resume --all`, and run this command again for the rest"
    )]
    OutdatedFormerValue { former: String, cause: String },
    /// Nothing was submitted, since a command names the log.
    #[error("the agent knows no log yet; run `nexmoor start`, or wait until it has reached the mesh")]
    NotStarted,
    /// Nothing was submitted.
    #[error("the mesh has no device named {0:?}")]
    UnknownDevice(String),
}

/// A client of one agent. Each request has its own connection.
#[derive(Clone)]
pub struct Client {
    http: legacy::Client<HttpConnector, Full<Bytes>>,
    authority: Authority,
    token: Option<String>,
    timeout: Duration,
    submission_options: SubmissionOptions,
}

fn format_answer_path(stage: &str) -> String {
    format!("/v1/answers/{}", utf8_percent_encode(stage, NON_ALPHANUMERIC))
}

fn format_binding_path(stage: &str) -> String {
    format!("/v1/binding/{}", utf8_percent_encode(stage, NON_ALPHANUMERIC))
}

fn format_tag_path(tag: &str) -> String {
    format!("/tags/{}", utf8_percent_encode(tag, NON_ALPHANUMERIC))
}

impl Client {
    /// Returns a client of the agent at `address`, which is `HOST:PORT` or `http://HOST:PORT`.
    pub fn new(address: impl Display) -> Result<Self, ClientError> {
        let address = address.to_string();
        let uri = address.parse::<Uri>().ok().filter(|uri| {
            matches!(uri.scheme_str(), None | Some("http"))
                && matches!(uri.path(), "" | "/")
                && uri.port().is_some()
        });
        let authority =
            uri.and_then(|uri| uri.into_parts().authority).ok_or(ClientError::InvalidAddress(address))?;
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        // A request on an idle connection fails if the agent has closed it, and a submission must not be repeated.
        let http = legacy::Client::builder(TokioExecutor::new()).pool_max_idle_per_host(0).build(connector);
        Ok(Self {
            http,
            authority,
            token: None,
            timeout: DEFAULT_TIMEOUT,
            submission_options: SubmissionOptions::default(),
        })
    }

    /// Sets the bearer token.
    pub fn with_token(self, token: Option<String>) -> Self {
        Self { token, ..self }
    }

    /// Sets the timeout of each call. A wait gets its own timeout in addition.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Sets how long a submission waits for its acknowledgment. With zero, it returns after the local write.
    /// The default is the agent's [`StatusReport::acknowledgment_timeout_s`].
    pub fn with_acknowledgment_timeout(self, timeout: Duration) -> Self {
        Self { submission_options: SubmissionOptions { timeout_s: Some(timeout.as_secs_f64()) }, ..self }
    }

    pub(crate) fn get_acknowledgment_timeout_s(&self) -> Option<f64> {
        self.submission_options.timeout_s
    }

    async fn send_submission(
        &self,
        method: Method,
        path: &str,
        body: Vec<u8>,
    ) -> Result<SubmissionReport, ClientError> {
        let mut options = self.submission_options;
        if options.timeout_s.is_none() {
            options.timeout_s = self.get_status().await?.acknowledgment_timeout_s;
        }
        self.send_wait(method, path, &options, options.timeout_s.unwrap_or(0.0), body).await
    }

    fn encode_body(&self, body: &impl Serialize) -> Result<Vec<u8>, ClientError> {
        serde_json::to_vec(body).map_err(|error| self.convert_error(&error))
    }

    /// Submits an input: any map or struct from field names to numbers. A non-finite number is refused.
    pub async fn submit_input(&self, input: &impl Serialize) -> Result<SubmissionReport, ClientError> {
        self.send_submission(Method::POST, "/v1/input", self.encode_body(input)?).await
    }

    /// Withdraws the input, so that the device does not contribute until its next one.
    pub async fn delete_input(&self) -> Result<SubmissionReport, ClientError> {
        self.send_submission(Method::DELETE, "/v1/input", Vec::new()).await
    }

    /// Submits a signed operator command.
    pub async fn submit_command(&self, command: OperatorCommand) -> Result<SubmissionReport, ClientError> {
        let request = CommandRequest::from(command);
        self.send_submission(Method::POST, request.get_path(), self.encode_body(&request)?).await
    }

    /// Hands the content of a `manifest.bin` file to the agent, which stores it and spreads it to the mesh.
    pub async fn update_manifest(&self, signed_manifest: Vec<u8>) -> Result<ManifestReport, ClientError> {
        self.submit_manifest(signed_manifest, ManifestOptions::default()).await
    }

    /// Like [`Self::update_manifest`], with `options`.
    pub async fn submit_manifest(
        &self,
        signed_manifest: Vec<u8>,
        options: ManifestOptions,
    ) -> Result<ManifestReport, ClientError> {
        let query = serde_urlencoded::to_string(options).map_err(|error| self.convert_error(&error))?;
        let path = format!("/v1/manifest?{query}");
        self.send_request(Method::PUT, &path, "application/octet-stream", signed_manifest).await
    }

    /// Hands the content of a release file to the agent, which checks it, stores it and spreads it to the mesh.
    pub async fn stage_release(&self, release: Vec<u8>) -> Result<StagingReport, ClientError> {
        self.send_request(Method::PUT, "/v1/release", "application/octet-stream", release).await
    }

    /// Returns the agent's releases, and the devices that have yet to stage the next one.
    pub async fn get_staging(&self) -> Result<StagingReport, ClientError> {
        self.get_json("/v1/release").await
    }

    /// Submits the activation of the staged release.
    pub async fn activate_release(
        &self,
        activation: &SignedActivation,
    ) -> Result<StagingReport, ClientError> {
        let body =
            self.encode_body(&ActivationRequest { signed_activation: hex::encode(activation.to_bytes()) })?;
        self.send_request(Method::PUT, "/v1/release/activation", "application/json", body).await
    }

    /// Returns which cycles can be fetched through the agent.
    pub async fn get_archive(&self) -> Result<ArchiveReport, ClientError> {
        self.get_json("/v1/archive").await
    }

    /// Returns the content of the `manifest.bin` file that the agent runs.
    pub async fn get_signed_manifest(&self) -> Result<Vec<u8>, ClientError> {
        Ok(self.fetch_body(Method::GET, "/v1/archive/manifest", "application/json", Vec::new()).await?.into())
    }

    /// Starts or continues fetching a part from the archive of the device `holder`.
    pub async fn poll_archive_part(&self, holder: &str, key: PartKey) -> Result<PartStatus, ClientError> {
        let query = key.region.map(|region| format!("?region={}", region.0)).unwrap_or_default();
        let path =
            format!("/v1/archive/{}/{}{query}", key.cycle, utf8_percent_encode(holder, NON_ALPHANUMERIC));
        let report: PartReport =
            self.send_request(Method::POST, &path, "application/json", Vec::new()).await?;
        report.try_into().map_err(|error| self.convert_error(&error))
    }

    /// Asks `device` for its health report, and waits up to `timeout`. Without a reply, the error has the code
    /// `device_unreachable`.
    pub async fn get_device_health(
        &self,
        device: &str,
        timeout: Duration,
    ) -> Result<DeviceHealthReport, ClientError> {
        let path = format!("/v1/devices/{}/health", utf8_percent_encode(device, NON_ALPHANUMERIC));
        let timeout_s = timeout.as_secs_f64().min(WaitOptions::MAX_TIMEOUT_S);
        self.send_wait(
            Method::GET,
            &path,
            &HealthOptions { timeout_s: Some(timeout_s) },
            timeout_s,
            Vec::new(),
        )
        .await
    }

    /// Returns the current answer of every stage.
    pub async fn list_answers(&self) -> Result<AnswerList, ClientError> {
        self.get_json("/v1/answers").await
    }

    /// Returns the current answer of `stage`, settled or partial.
    pub async fn get_answer(&self, stage: &str) -> Result<AnswerReport, ClientError> {
        self.get_json(&format_answer_path(stage)).await
    }

    /// Returns a settled answer of `stage`. A timeout is [`ClientError::Refused`], with the current answer.
    pub async fn wait_for_answer(
        &self,
        stage: &str,
        options: WaitOptions,
    ) -> Result<AnswerReport, ClientError> {
        let path = format!("{}/wait", format_answer_path(stage));
        self.send_wait(Method::POST, &path, &options, options.timeout_s, Vec::new()).await
    }

    /// Returns every stage's answer in the binding round of the current cycle.
    pub async fn list_binding_answers(&self) -> Result<AnswerList, ClientError> {
        self.get_json("/v1/binding").await
    }

    /// Returns the answer of `stage` in the binding round of the current cycle. It is partial while that is unknown.
    pub async fn get_binding_answer(&self, stage: &str) -> Result<AnswerReport, ClientError> {
        self.get_json(&format_binding_path(stage)).await
    }

    /// Like [`Self::wait_for_answer`], for the binding round of the cycle that is current when it returns.
    pub async fn wait_for_binding_answer(
        &self,
        stage: &str,
        options: BindingWaitOptions,
    ) -> Result<AnswerReport, ClientError> {
        let path = format!("{}/wait", format_binding_path(stage));
        self.send_wait(Method::POST, &path, &options, options.timeout_s, Vec::new()).await
    }

    /// Waits up to `timeout` for the binding allocation of a cycle, and claims it. Each cycle is granted to one `claim_id`.
    /// After [`ClientError::NoReply`] or a 5xx status, repeat the call with the same `request`.
    pub async fn claim_cycle(
        &self,
        request: &ClaimRequest,
        timeout: Duration,
    ) -> Result<GrantReport, ClientError> {
        let options = ClaimOptions { timeout_s: timeout.as_secs_f64() };
        self.send_wait(Method::POST, "/v1/claims", &options, options.timeout_s, self.encode_body(request)?)
            .await
    }

    /// Reports the final volume of a delivery, and returns once that is durable. Repeating the call is safe.
    pub async fn report_delivery(&self, request: &DeliveryRequest) -> Result<DeliveryReceipt, ClientError> {
        self.post_json("/v1/deliveries", request).await
    }

    /// Sends a request with the query `options`, which the agent may hold for `timeout_s`.
    async fn send_wait<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        options: &impl Serialize,
        timeout_s: f64,
        body: Vec<u8>,
    ) -> Result<T, ClientError> {
        let query = serde_urlencoded::to_string(options).map_err(|error| self.convert_error(&error))?;
        let wait_timeout = Duration::try_from_secs_f64(timeout_s.min(WaitOptions::MAX_TIMEOUT_S));
        let client = self.clone().with_timeout(self.timeout.saturating_add(wait_timeout.unwrap_or_default()));
        client.send_request(method, &format!("{path}?{query}"), "application/json", body).await
    }

    /// Replaces the value of this device's `tag`.
    pub async fn publish_value(&self, tag: &str, value: &TagValue) -> Result<PublicationReport, ClientError> {
        let content_type = if value.is_json { "application/json" } else { "application/octet-stream" };
        let path = format!("/v1{}", format_tag_path(tag));
        self.send_request(Method::PUT, &path, content_type, value.bytes.to_vec()).await
    }

    /// Stops publishing `tag`.
    pub async fn delete_tag(&self, tag: &str) -> Result<PublicationReport, ClientError> {
        let path = format!("/v1{}", format_tag_path(tag));
        self.send_request(Method::DELETE, &path, "application/json", Vec::new()).await
    }

    /// Subscribes to `tag` of the device named `publisher`, and waits for its newest value. A timeout is
    /// [`ClientError::Refused`], with the code `wait_timeout`.
    pub async fn read_value(
        &self,
        publisher: &str,
        tag: &str,
        options: &ReadOptions,
    ) -> Result<DeliveryReport, ClientError> {
        let path = format!(
            "/v1/devices/{}{}",
            utf8_percent_encode(publisher, NON_ALPHANUMERIC),
            format_tag_path(tag)
        );
        self.send_wait(Method::GET, &path, options, options.timeout_s, Vec::new()).await
    }

    /// Returns this device's tags and subscriptions.
    pub async fn list_tags(&self) -> Result<TagList, ClientError> {
        self.get_json("/v1/tags").await
    }

    /// Returns the agent's state and diagnosis.
    pub async fn get_status(&self) -> Result<StatusReport, ClientError> {
        self.get_json("/v1/status").await
    }

    /// Returns the workflow.
    pub async fn get_workflow(&self) -> Result<WorkflowReport, ClientError> {
        self.get_json("/v1/workflow").await
    }

    /// Returns the devices and links.
    pub async fn get_mesh(&self) -> Result<MeshReport, ClientError> {
        self.get_json("/v1/mesh").await
    }

    /// Sends a GET request for `path`, and decodes the reply.
    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.send_request(Method::GET, path, "application/json", Vec::new()).await
    }

    /// Sends `body` in a POST request to `path`, and decodes the reply.
    pub async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, ClientError> {
        self.send_request(Method::POST, path, "application/json", self.encode_body(body)?).await
    }

    /// Sends any request, and decodes the JSON reply.
    pub async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        content_type: &str,
        body: Vec<u8>,
    ) -> Result<T, ClientError> {
        serde_json::from_slice(&self.fetch_body(method, path, content_type, body).await?).map_err(|error| {
            let cause = format!("{error}; the agent may run another release than this program");
            ClientError::NoReply { address: self.authority.to_string(), cause }
        })
    }

    async fn fetch_body(
        &self,
        method: Method,
        path: &str,
        content_type: &str,
        body: Vec<u8>,
    ) -> Result<Bytes, ClientError> {
        let mut request = Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.authority))
            .header(header::CONTENT_TYPE, content_type);
        if let Some(token) = &self.token {
            request = request.header(header::AUTHORIZATION, format!("Bearer {token}"));
        }
        let exchange = async {
            let response = self.http.request(request.body(Full::from(body))?).await?;
            let status = response.status();
            let body = Limited::new(response.into_body(), MAX_RESPONSE_BYTES).collect().await?.to_bytes();
            Ok::<_, Box<dyn Error + Send + Sync>>(if status.is_success() {
                Ok(body)
            } else {
                let report = serde_json::from_slice(&body).map_err(|_| format!("HTTP status {status}"))?;
                Err(ClientError::Refused { status: status.as_u16(), report })
            })
        };
        let result = tokio::time::timeout(self.timeout, exchange).await;
        result
            .unwrap_or_else(|_| Err(format!("timed out after {:?}", self.timeout).into()))
            .unwrap_or_else(|error| Err(self.convert_error(&*error)))
    }

    /// Keeps the innermost cause, such as "Connection refused".
    fn convert_error(&self, mut error: &(dyn Error + 'static)) -> ClientError {
        while let Some(source) = error.source() {
            error = source;
        }
        let cause = match error.downcast_ref::<std::io::Error>().map(std::io::Error::kind) {
            Some(std::io::ErrorKind::ConnectionRefused) => {
                format!("{error}; check that the agent runs, and that this is its --api-address")
            }
            _ => error.to_string(),
        };
        ClientError::NoReply { address: self.authority.to_string(), cause }
    }
}
