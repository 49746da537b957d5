---
- name: Require the office's files
  ansible.builtin.assert:
    that: (qmesh_office_path + '/gateways') is directory
    fail_msg: Run `qmesh gateways --dir {{ qmesh_office }}` first
    quiet: true

- name: Take this host's gateways in turn
  ansible.builtin.include_tasks: gateway.yml
  loop: "{{ query('ansible.builtin.fileglob', qmesh_office_path + '/gateways/' + (inventory_hostname | urlencode) + '/*.toml') | sort }}"
  loop_control:
    loop_var: qmesh_gateway_file
  vars:
    qmesh_gateway: "{{ qmesh_gateway_file | basename | splitext | first | urldecode }}"
    # systemd takes few characters in the name of an instance.
    qmesh_instance: "{{ qmesh_gateway | urlencode | regex_replace('[^A-Za-z0-9_.-]', '_') }}"
    qmesh_gateway_dir: "{{ qmesh_gateways_dir }}/{{ qmesh_instance }}"
