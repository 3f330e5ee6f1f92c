# The build context is an unpacked release. So that a worker can isolate its runners, start it with
# --security-opt seccomp=unconfined --security-opt apparmor=unconfined --security-opt no-new-privileges --cap-drop ALL
# A container has no id of its machine, so give each worker --machine with the name of its host.
FROM eclipse-temurin:17-jdk

COPY . /opt/tidemark
ENV PATH=/opt/tidemark/bin:$PATH \
    TIDEMARK_HOME=/opt/tidemark \
    TIDEMARK_CACHE=/tmp/tidemark-cache
RUN tidemark prepare \
    && rm -rf "$TIDEMARK_CACHE" \
    && useradd --system --uid 7420 tidemark \
    && install -d -o tidemark /var/lib/tidemark

USER 7420
EXPOSE 7420 7421 7422
ENTRYPOINT ["tidemark"]
CMD ["--help"]
