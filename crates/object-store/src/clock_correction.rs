//! Signs requests by the server's clock once it has refused one for its date, as AWS's SDKs do.
//!
//! The library signs with the local clock and has no setting for that, so its requests are signed again here.

use crate::redaction::redact_response;
use crate::server_clock::ServerClock;
use async_trait::async_trait;
use aws_sigv4::http_request::{
    PayloadChecksumKind, PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4::SigningParams;
use http::header::{AUTHORIZATION, DATE};
use object_store::ClientOptions;
use object_store::aws::AwsCredentialProvider;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService, ReqwestConnector,
};
use std::error::Error;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

/// A refusal is attributed to the date if the server's clock differs by more. S3 tolerates 15 minutes.
const MIN_SKEW_SECONDS: u64 = 4 * 60;
const SESSION_TOKEN_HEADER: &str = "x-amz-security-token";
const BODY_DIGEST_HEADER: &str = "x-amz-content-sha256";

/// Creates the HTTP client of one bucket.
#[derive(Clone, Debug)]
pub(crate) struct ClockCorrection {
    pub credentials: AwsCredentialProvider,
    pub region: String,
    pub server_clock: Arc<ServerClock>,
}

impl HttpConnector for ClockCorrection {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = ReqwestConnector::default().connect(options)?;
        Ok(HttpClient::new(CorrectingClient { client, settings: self.clone(), lead_seconds: AtomicI64::new(0) }))
    }
}

#[derive(Debug)]
struct CorrectingClient {
    client: HttpClient,
    settings: ClockCorrection,
    /// How far the server's clock is ahead of the local one, or 0 while no request has been refused for that.
    lead_seconds: AtomicI64,
}

fn convert_to_unix_seconds(time: SystemTime) -> i64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs() as i64
}

/// Returns how far the server's clock is ahead, if `response` is a refusal and has a date.
fn measure_lead_seconds(response: &HttpResponse) -> Option<i64> {
    let date = response.headers().get(DATE).filter(|_| matches!(response.status().as_u16(), 400 | 401 | 403))?;
    let server_time = httpdate::parse_http_date(date.to_str().ok()?).ok()?;
    Some(convert_to_unix_seconds(server_time) - convert_to_unix_seconds(SystemTime::now()))
}

impl CorrectingClient {
    async fn send_request(&self, mut request: HttpRequest, lead_seconds: i64) -> Result<HttpResponse, HttpError> {
        if lead_seconds != 0 {
            let unix_seconds = (convert_to_unix_seconds(SystemTime::now()) + lead_seconds).max(0);
            let result =
                self.sign_request(&mut request, SystemTime::UNIX_EPOCH + Duration::from_secs(unix_seconds as u64));
            result.await.map_err(|error| HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(error)))?;
        }
        let (sent_at, token) = (Instant::now(), request.headers().get(SESSION_TOKEN_HEADER).cloned());
        let response = self.client.execute(request).await?;
        // An error can be that of a proxy.
        if response.status().is_success() {
            self.settings.server_clock.record_response(sent_at, response.headers());
        } else if let Some(token) = token {
            return Ok(redact_response(response, token.as_bytes()).await);
        }
        Ok(response)
    }

    async fn sign_request(
        &self,
        request: &mut HttpRequest,
        time: SystemTime,
    ) -> Result<(), Box<dyn Error + Send + Sync>> {
        let key = self.settings.credentials.get_credential().await?;
        let identity =
            aws_credential_types::Credentials::new(&key.key_id, &key.secret_key, key.token.clone(), None, "");
        let identity = identity.into();
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        settings.payload_checksum_kind = PayloadChecksumKind::XAmzSha256;
        let parameters = SigningParams::builder().identity(&identity).region(&self.settings.region).name("s3");
        let parameters = parameters.time(time).settings(settings).build()?.into();

        let headers = request.headers_mut();
        let body_digest = headers.remove(BODY_DIGEST_HEADER).ok_or("the request has no digest of its body")?;
        for name in [AUTHORIZATION.as_str(), "x-amz-date", SESSION_TOKEN_HEADER] {
            headers.remove(name);
        }
        let headers = request.headers().iter().filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?)));
        let body = SignableBody::Precomputed(body_digest.to_str()?.into());
        let signable = SignableRequest::new(request.method().as_str(), request.uri().to_string(), headers, body)?;
        sign(signable, &parameters)?.into_parts().0.apply_to_request_http1x(request);
        Ok(())
    }
}

#[async_trait]
impl HttpService for CorrectingClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let used_seconds = self.lead_seconds.load(Ordering::Relaxed);
        let response = self.send_request(request.clone(), used_seconds).await?;
        match measure_lead_seconds(&response).filter(|seconds| seconds.abs_diff(used_seconds) > MIN_SKEW_SECONDS) {
            Some(lead_seconds) => {
                self.lead_seconds.store(lead_seconds, Ordering::Relaxed);
                self.send_request(request, lead_seconds).await
            }
            None => Ok(response),
        }
    }
}
