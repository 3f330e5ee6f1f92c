package com.mysql.jdbc;

/** The driver's name up to 5.1, which later releases still have, and Flink's connector asks for. */
public class Driver extends com.mysql.cj.jdbc.Driver {}
